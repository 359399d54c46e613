# With a slow job store, large jobs held up request IDs at the balancer, and every job waited three seconds

**Found by** a model tester.

PostgreSQL's replies came 0.6 s late, and callers sent 650 jobs a second of just over 8 KiB. Of 1,000 request IDs, 362 missed 250 ms.

**Cause.** Each job waited a second at each of three gateways, and so they took all 1,200 connections. Large calls are not timed, so they never started the limit.

**Fix.** A request ID gets the next free connection, ahead of any job. Once a job has waited a second for `retry`, whatever its size, jobs are limited and each is sent to one gateway, until one succeeds in time.

**Cost.** During that time a job at a gateway that hangs or refuses gets `retry`, and no second gateway. The jobs of a slow spell's first three seconds still wait that long, since HAProxy cannot retry only the refusals that came quickly.

**Test.** `TestARequestIDPassesTheJobsThatWaitForAConnection` and `TestAJobIsSentToOneGatewayWhileItsStoreIsSlow` in `test/interop`.

State: fixed
