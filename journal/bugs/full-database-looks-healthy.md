# With PostgreSQL's disk full, every job failed and the gateway looked healthy

**Found by** a model tester, on real processes.

**Cause.** Any transaction that succeeded, even a read, counted as health, and kept the trial write from running.

**Fix.** After a failure, only that trial clears the fault. It runs each second, even among callers' transactions.

**Test.** `TestAStoreThatCanEndNoJobIsFailingThoughItAnswersReads` in `test/interop`.

**Cost.** A store that has mended is reported up to a second later. Its jobs do not wait for that.

State: fixed
