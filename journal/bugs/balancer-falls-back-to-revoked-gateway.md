# After any short pause, the supplied balancer sends calls to the revoked gateway again

**Found by** a model tester.

**Steps.** Put three gateways behind deploy/haproxy.cfg. Give one a client that the policies do not list. Send 40 jobs a second. Pause the other two for 0.3 s.

**Result.** Before the pause, 200 of 200 were signed, and that gateway's `/readyz` gave 503. After it, 37 of 200 were `denied`. In a variant, run once, four parties paused for 1 s instead, and 47 of 300 were `denied`.

**Cause.** One missed check empties `quick`, for at least two seconds. Calls then go to `running`, which checks `/healthz`, and a revoked gateway passes that. Its 403 is not retried.

**Fix.** `running` checks `/healthz?listed`, which a revoked gateway fails. If no other gateway answers, callers get `retry`. [The rivals](../balancer-checks.md).

**Test.** `TestTheBalancerNeverFallsBackToARevokedGateway` in `test/interop` replaces the script. Its pause lasts until both other gateways are out.

State: fixed
