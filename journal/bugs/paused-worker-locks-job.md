# With `lib/pq`, a worker that was paused still locked a job

**Found by** a model tester (clients and connectors), in the fix for [dead workers](dead-worker-locks-its-jobs.md).

**How it showed.** A worker got SIGSTOP at a random moment. Now and then its job's row stayed locked far past the 5 s, and no other worker could sign it.

**Cause.** The store closed its prepared statement while it held the row. `lib/pq` sends `Close` and `Sync` in two writes, and PostgreSQL runs no idle timer between them.

**Fix.** The update and its commit are one message, so the server never waits for a worker while it holds a row. Such a message takes no parameters, so its values are written in hex. The row is read afterwards. A second tester found that the read's lock on the table met the same gap, and held up an `ALTER TABLE` with every job behind it. That lock is now given up first, for one more round trip.

**Test.** `TestAWorkerThatStopsAfterAnyMessageLocksNoJob` and `TestAJobsNameIsStoredAsAParameterWouldBe` in `test/interop`.

State: fixed
