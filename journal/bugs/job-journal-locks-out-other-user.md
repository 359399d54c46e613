# The file store's journal shut out a gateway that ran as another user

**Found by** a model tester.

Two users shared the file through its group. If the one that did not own it made the journal, the owner could sign no job.

**Cause.** The library sets a journal's owner and group in one call, which fails as a whole.

**Fix.** Each transaction sets the group by itself.

**Cost.** Two system calls.

**Test.** `TestTheJournalHasTheFilesGroupWhoeverMakesIt` in `node/jobs/store`.

State: fixed
