# A reload of the balancer with `-sf` now resets callers' new connections

**Found by** a model tester.

**Steps.** Run deploy/haproxy.cfg. Make 250 calls a second, each on a new connection. Reload 20 times with `haproxy -f FILE -sf PID`.

**Result.** 61 of 3,339 calls, and 75 of 3,301, got ECONNRESET. That is about 14 ms of calls at each reload.

**Cause.** From HAProxy's documented behaviour, and not traced. An abstract socket cannot be bound twice, so the new process's bind fails. It then has the old one pause all its listeners, the public one too, which drops the connections that wait there.

**Test.** `balancer-reload-resets-connections.mjs`, for `test/open/run`.

State: open
