# A new cell that was filled by a restore signed before any other knew of it

**Found by** the model that fixed [the same for a relisted cell](relisted-cell-id-called-unknown.md).

**How it showed.** A cell that is added, and given its keys from a backup, was ready while cut off from the others. Those would give its IDs `outcome_unknown`, and freeze keys without it.

**Cause.** A new cell was taken to get its keys from its twins, which tells them of the revision.

**Fix.** If a backup has no key that was made since the cell was listed, and some cell was listed earlier, a restore onto a new disk leaves the party waiting as a relisted one does. Its twin in an older cell ends that, even on an empty disk.

**Cost.** A backup does not name its revision, so an established cell waits too if no key has been made since it was added. If every older cell is lost, the runbook's steps for a relisted cell apply.

**Test.** `TestANewCellThatIsFilledByARestoreWaitsForAnOlderOne` in test/e2e.

State: fixed
