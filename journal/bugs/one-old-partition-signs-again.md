# Jobs are signed again if only the partition of ended jobs is restored

**Found by** a model tester, on real processes. [The layout's entry](../job-store-layout.md) had foreseen it. `oncesig_gateway_jobs_ended` was emptied, and loaded from an earlier dump with `pg_restore -a -t`. Of 140 jobs, 85 got a second signature, and 7 that had been cancelled were signed. `doctor` passed.

**Cause.** The marks are in another partition, which did not go back. The dump has the partition's row with the identity, which does not say how old it is. That partition is most of the store, so it is where damage is likeliest, and restoring just the damaged table is a natural cure. Release 0.7.0 had one table, which could only go back whole.

A server without `data_checksums` keeps a twin of each job in another partition, so a lost job gets `retry` there.

**Why it stays.** Twins everywhere would cost half as much again of PostgreSQL's CPU. Not tried: a transaction that ends jobs could also keep its writer's number in that partition, in a column that has no index. That changes the routines, and would have to hold once the partition is split.

**Test**, expected to fail: `TestEndedJobsThatAreRestoredByThemselvesTakeNoLostJob` in `test/interop`.

State: open
