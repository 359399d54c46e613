# The Go SDK keeps hanging up on the only gateway that has a database

**Found by** a model tester.

**Steps.** List five gateways, and sign ten jobs a second. The first four lose their link to PostgreSQL.

**Result.** In the first 10 s, 43 of 100 jobs ended in an error. From 12 to 52 s, 35 of 400 were late. With three cut off, 32 of 400 were late, and 3 of 13 for a worker with a job every 3 s. With five, every job of the first 5 s failed.

**Cause.** From reading: `Machine.choose` (internal/caller/tend.go) keeps only the first two hopeful links. A gateway with no database is hopeful again 8 s after its last refusal, so the favourite for jobs is released after `lingerFor`. `jobRoute.next` sees only connected links, so jobs go back to the dead ones until the sound one is dialled again. With four dead, the limit of held links delays that past the timeout of 2 s.

**Test.** `sdk-jobs-lose-the-sound-gateway.mjs`, for `test/open/run`.

State: open
