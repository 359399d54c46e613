# After a crash of PostgreSQL, `doctor` at another of its addresses stops all jobs

**Found by** a model tester.

**Steps.** PostgreSQL listens on two addresses, and the gateway uses the first. It crashes and recovers. Before the next job, run `doctor` with a configuration that names the second.

**Result.** The unchanged gateway gives `retry`, naming `accept-loss`.

**Cause.** `postgres.check` goes through `run`, which now sends `Remember`.

**Test.** `doctor-spoils-sound-job-store.mjs`, for `test/open/run`.

State: open
