# One damaged job kept every other job of its batch from ending

**Found by** a model's review, and shown by a model tester on real processes. 39 sound jobs got `retry` 55 times of 55.

**Cause.** `Swap` gave one error for all of a caller's rows. A bad page failed every caller of the transaction.

**Fix.** Each row has its own fault. A transaction that meets a bad page is repeated by halves, in PostgreSQL and in a file. A model tester then saw, by reading, that a bad last page of an index would fail every new job of a store that looked healthy, and that a file's listing still failed on a damaged job. So a store counts as failing while sound jobs cannot be written and none ends (`TestAStoreWhoseDamageEndsNoNewJobIsFailing`), and a file's page goes on past such a job.

**Test.** `TestABadPageIsNoticedByItsJobsAndNoOthers` in `test/interop`, and `TestABadPageOfAFileFailsNoOtherJob` in `internal/node/jobs/store`.

**Cost.** Up to 20 more transactions for a job on a bad page.

State: fixed
