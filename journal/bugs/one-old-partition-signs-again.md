# Jobs were signed again if only the partition of ended jobs was restored

**Found by** a model tester, on real processes. [The layout's entry](../job-store-layout.md) had foreseen it. `oncesig_gateway_jobs_ended` was emptied, and loaded from an earlier dump with `pg_restore -a -t`. Of 140 jobs, 85 got a second signature, and 7 that had been cancelled were signed. `doctor` passed.

**Cause.** The marks were in another partition, which did not go back. The dump has the partition's row with the identity, which does not say how old it is. That partition is most of the store, so it is where damage is likeliest, and restoring just the damaged table is a natural cure. Release 0.7.0 had one table, which could only go back whole.

The partition of open jobs had the same hole, and a job that it lost could have taken another message. On a server without `data_checksums`, a job's twin kept it from being a new one.

**Fix.** The marks live with the jobs. A transaction stores its mark in both partitions that have jobs, and a required mark must be found in both. So either one that goes back is a loss, as the whole store's is. The other two partitions have nothing that a job's outcome rests on. That costs one more row for each transaction, and nothing for each job. [The layout's entry](../job-store-layout.md) has the rivals.

**Test:** `TestEndedJobsThatAreRestoredByThemselvesTakeNoLostJob` in `test/interop` puts back each of the four partitions, with checksums and with twins.

State: fixed
