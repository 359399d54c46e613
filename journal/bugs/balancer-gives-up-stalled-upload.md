# The balancer gave a 504 to an upload that stalled for 1.5 s

**Found by** a model tester.

It took a body over HAProxy's buffer of 16 KiB.

**Cause.** The wait of 1.3 s for a gateway runs from the last byte sent, whether or not the body is whole.

**Fix.** Such a call, which is sent once, has the 3.9 s that three tries would take. A longer stall still gets `retry`. The gateway's own 10 s would be as long a hang at one that is frozen, and HAProxy 2.6 cannot tell the two apart.

**Cost.** A large batch that meets a frozen gateway is refused after 3.9 s, and not 1.3 s.

**Test.** `TestTheBalancerWaitsForAnUploadThatStalls` in `test/interop`.

State: fixed
