# The balancer still closed a call of 8 to 16 KB with no reply

**Found by** a model tester.

With all gateways paused, 34 to 36 of 36 such calls got a closed connection.

**Cause.** [The first fix](balancer-closes-without-reply.md) counted on HAProxy replying on a new connection. It does not if it has retried the call, and one of that size still fits its buffer.

**Fix.** Large calls also fall back to the `refusal` server.

**Cost.** None.

**Test.** `TestTheBalancerAnswersEveryCallThatItGivesUp` in `test/interop` has that size too.

State: fixed
