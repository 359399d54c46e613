# A restored PostgreSQL that first runs with `fsync` off is taken past the gateway's note, and signs lost jobs again

**Found by** a model tester.

**Steps.** Restore a copy of PostgreSQL's files, and start it with `fsync = off`. Let a worker retry a job for 5 s. Turn `fsync` on, since the gateway refuses it, and send the lost jobs.

**Result.** Another signature for the signed job, and one for the cancelled job.

**Cause.** `judge` (job/durable/durable.go) returns instead of raising if `Settings` would refuse. But `checkServer` refuses only after the commit, so each refused transaction commits `count()`, and its jobs too. The count climbs until `undone` is false. By reading, an unlogged table does the same.

**Test.** `fsync-off-takes-store-past-note.mjs`, for `test/open/run`.

State: open
