# While one gateway's link to PostgreSQL is silent, up to a quarter of the jobs through the balancer take a second

**Found by** a model tester.

**Steps.** Put three gateways behind deploy/haproxy.cfg. Let a proxy drop all bytes between one of them and PostgreSQL. From 10 s later, send five jobs a second for 40 s.

**Result.** 42 of 200 took over 0.9 s, and none before the cut. That gateway's `/readyz` gave 200, and its `sys/health` 503. In an earlier script, 17 of 60 did at two a second, and 6 of 200 jobs and as many Transit calls at 33 a second.

**Cause.** The balancer's checks ignore the store. A gateway whose `Store.Failing()` has been set for long still holds a job for 950 ms, unless all four rounds of its queue are stuck (`gather.join`). Rounds end after 5 s, so it keeps taking new ones. Only then does HAProxy try another.

**Fix.** Jobs have [a backend of their own](../balancer-checks.md), which checks `/readyz?jobs`.

**Test.** `TestTheBalancerSendsNoJobToAGatewayThatHasLostItsStore` in `test/interop` replaces the script. Once the gateway is out, no job may reach it.

State: fixed
