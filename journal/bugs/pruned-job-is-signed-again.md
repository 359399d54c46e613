# A pruned job was signed again, even one that was `never_signed`

**Found by** a model tester, on real processes. The manual admitted it.

**Cause.** A prune left nothing of a job.

**Fix.** It leaves the name, in both of the job's rows, and the job gets `outcome_unknown`. `id_conflict` was weighed, but invites another name. `--forget` drops names. A job of Vault's API is always forgotten, or its message could never be signed again.

**Test.** `TestPruningLeavesOnlyTheNamesOfOneNamespacesOldJobs` and `TestAPrunedJobIsRefusedUntilItIsForgotten` in `test/interop`. They replace two that demanded the fault, and keep those checks for `--forget`.

**Cost.** A pruned job keeps 349 of its 731 bytes in PostgreSQL, and a prune of 40,000 takes 1.5 s in place of 0.3.

State: fixed
