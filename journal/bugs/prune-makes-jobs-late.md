# A prune of a large table made nearly every job late

**Found by** [a run on twenty million rows](../runs/limits-of-0.9.0.md#twenty-million-rows), with a synchronous standby.

**How it showed.** Of 3,000 jobs a second, under 4% were in time for as long as `jobs prune` ran, and half were refused.

**Cause.** A prune took 1,024 jobs in each transaction. In a large table each job changes several random pages of the indexes, and PostgreSQL logs each page whole. So one transaction made tens of megabytes of log, and every gateway's commit waited until the standby had all of that. Nine tenths of the gateways' time in the database was that wait.

**Fix.** A prune begins with 32 jobs, and takes 32 more while a transaction lasts at most 16 ms longer than its quickest. Otherwise it halves. So a server's distance does not count against it. A pause between transactions would not have shortened the wait behind one, and was not tried.

| 1,000 jobs a second, 20 s each, in this order | In time, in each 10 s | Jobs pruned a second |
|---|---|---|
| No prune | 99.87%, 99.03% | |
| After | 99.48%, 99.38% | 3,100 |
| Before | 17.57%, 44.49% | 7,800 |
| After | 91.80%, 96.56% | 3,300 |
| Before | 24.96%, 35.80% | 7,600 |
| No prune | 99.29%, 99.98% | |

**Test.** `TestAPruneTakesFewJobsAtOnceWhereEachIsCostly` in `test/interop`, and `TestADistantServerMakesAPrunesPagesNoSmaller` in `internal/node/jobs/store`.

**Cost.** That prune takes two and a half times as long. It still writes log, so a store that is near its limit has late jobs beside it: at 3,000 a second, 53 to 57% were in time, and the prune made 1,300 a second.

State: fixed
