# A transaction that failed on a damaged file of jobs went on to change it

**Found by** `TestAcceptingALossKeepsEveryJobThatCanBeRead`, once records were a byte shorter. A prune met a damaged page and failed, and a sound job on another page was then gone.

**Cause.** SQLite rolls a whole transaction back when it meets a bad page or a full disk, and commits each later statement by itself. Our code gave several statements to one `cmp.Or`, which runs them all. So a failed write could store a job with no mark, and a failed prune could break the chain. No caller was given those rows, and a prune deleted only a job that was old enough. No release had it.

**Fix.** A transaction runs no statement after one has failed.

**Test.** `TestATransactionThatFailsChangesNothing` in `node/jobs/store` damages each page in turn. Without the fix, seven failures changed the file.

State: fixed
