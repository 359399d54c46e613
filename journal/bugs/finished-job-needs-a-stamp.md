# A finished job gets `retry` while four parties answer, if one cannot sign

**Found by** a model tester, on real processes.

Three parties are killed, and a fourth's results are made read-only. A lookup gives the job's signature, and its repeat does not. It is new in 0.9.0.

**Cause.** A cell with under four ready parties gives no stamp, and `batch.makeIDs` wants one before it reads the store.

**Left to try.** Read the store without one.

**Test.** `test/open/testdata/campaign/finished-job-needs-a-stamp.mjs`.

State: open
