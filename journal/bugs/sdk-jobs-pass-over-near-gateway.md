# While the first gateway has no database, the Go SDK's jobs still stay at a far one

**Found by** a model tester.

**Steps.** List two near gateways, and one 260 ms away. The first loses its link to PostgreSQL, and jobs move to the second. Restart the second once.

**Result.** From 10 to 40 s after it was ready, 300 of 300 were late: median 281 ms, from 15.

**Cause.** `jobRoute.next` (client/jobroute.go) probes only the first of `order(0)`, which is sound for request IDs. That try's hedge goes to the favourite, so the second is never asked.

**Test.** `sdk-jobs-pass-over-near-gateway.mjs`, for `test/open/run`.

State: open
