# With a slow job store, calls with jobs of over 8 KiB still hold up request IDs at the balancer

**Found by** a model tester.

**Steps.** Three gateways behind deploy/haproxy.cfg, with PostgreSQL's replies 0.6 s late. Send 50 request IDs a second, and 650 calls with jobs whose bodies are just over 8 KiB. A batch of 20 usual jobs is that large; the script uses one long message.

**Result.** After the first 10 s, 362 of 1,000 missed 250 ms, the longest 4,054 ms. Of those sent straight to a gateway, 35 did.

**Cause.** `txn.late` is set only if `req.body_size le 8192`. So these calls never start the limit, and at 2.85 s each they take all 1,200 connections. Only an ID that has itself waited 2 s starts it, and it lapses 10 s later.

**Test.** `large-jobs-fill-the-balancer.mjs`, for `test/open/run`.

State: open
