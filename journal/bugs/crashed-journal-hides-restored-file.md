# A file of jobs that was restored after a crash passed the witness

**Found by** a model tester, on real processes. After a kill within a commit, a backup was put in the file's place, and 40 of 40 jobs were signed again.

**Cause.** SQLite rolled the crash's journal back into the backup. Every commit writes the page of marks, so that came back current among old pages. A `cp` over a busy file did the same.

**Fix.** Two tables of one page each take a new token in turns, and the chain has both. A commit writes only one of them, so the other is the backup's. Writing the file anew checks them too.

**Test.** `TestABackupWithThePagesOfALaterCommitIsRefused` in `internal/node/jobs/store`.

**Cost.** One page in each commit, and no sync. `TestAJobWritesNoMoreAfterPruning` allows four pages in place of three.

State: fixed
