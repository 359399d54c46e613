# A finished job gets `retry` while four parties answer, if one cannot sign

**Found by** a model tester, on real processes.

Three parties are killed, and a fourth's results are made read-only. A lookup gives the job's signature, and its repeat does not. It is new in 0.9.0.

**Cause.** A cell with under four ready parties gives no stamp, and `batch.makeIDs` wanted one before it read the store.

**Fix.** With no stamp, a job's first write is only a read. A job that the store lacks gets `retry`, and binds no name.

**Test.** `TestAFinishedJobNeedsNoStamp` in `internal/node/jobs`.

State: fixed
