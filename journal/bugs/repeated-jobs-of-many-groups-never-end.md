# Repeated batches of jobs over many groups hardly ever ended, and made other calls late

**Found by** a model tester.

Eight workers each repeated a batch of 1,000 signed jobs, in 1,000 groups. In 30 s, under 900 got their signatures, and most request IDs were late.

**Cause.** A repeat read the freezes once for each group. Every party signed each reply, and the gateway verified them.

**Fix.** The parties say whether a key or path is frozen in their answer about the key, by the count that holds for signing. The second question is gone.

**Cost.** None.

**Test.** `TestJobsGoOnInTheOldEpochWhileItsSuccessorIsDown` in `internal/node/apiserver` repeats jobs at a gateway that cannot read freezes. `TestAFrozenKeyAnswersNoRepeatedJob` in `test/e2e` shows that they still hold.

State: fixed
