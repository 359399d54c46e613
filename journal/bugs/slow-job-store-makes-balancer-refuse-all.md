# A slow job store makes the supplied balancer refuse most calls with request IDs

**Found by** a model tester.

**Steps.** Put three gateways on one PostgreSQL behind `deploy/haproxy.cfg`. Send 150 jobs and 50 requests with IDs a second. Then delay each of the database's replies by 0.6 s.

**Result.** Over 25 s, 787 of 1,250 requests with IDs got the balancer's own 503. The same requests, sent straight to a gateway meanwhile, were all signed. 1,379 of 3,750 jobs waited over 1.5 s for their answer, up to 2.86 s.

**Cause.** `retry-on … 503` with `retries 2` (deploy/haproxy.cfg:27-29) sends each job to all three gateways, and each holds it for 950 ms. 2.85 s is past the 2 s that the file takes as proof that HAProxy itself is short of CPU (lines 51-56). So it allows only 100 calls and half a second's worth under way, for all callers together. The waiting jobs fill that room, and each renews the ten seconds.

**Test.** `slow-job-store-makes-balancer-refuse-all.mjs`, for `test/open/run`.

State: open
