# A restarted coordinator denied a removed cell's signatures while that cell ran

**Found by** a model tester, on real processes.

**Cause.** The time of a removal was only in memory. After a start, only cancels were spared the final answer.

**Fix.** For its first 15 minutes a coordinator calls every ID of an unlisted cell in doubt. We did not store the time: a coordinator that was down at the removal, or has lost that file, needs this rule anyway.

**Cost.** In those minutes, an ID of a cell that went long ago is in doubt too.

**What is left.** A coordinator that has run for longer, and whose owner never installed the revision that added the cell, still says `outcome_unknown` once it is removed.

**Test.** `TestARestartedCoordinatorDoubtsTheIDsOfARemovedCell` in `test/e2e`. It and three others had demanded `outcome_unknown` just after a start; `TestAnIDOfAnUnlistedCellEndsOnlyOnceNoCoordinatorMayServeIt` in `internal/coordinator/router` now has that answer.

State: fixed
