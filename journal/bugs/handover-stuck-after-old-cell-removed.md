# `succession run` waited for ever for an old cell that had been removed

**Found by** a model tester (backups, cells and successions).

**How it showed.** Cell 0 was lost and removed after the successor was signed. The command said that seven old parties could not be reached, with all seven of cell 1 up.

**Cause.** It took the old cell from the revision inside the successor.

**Fix.** It compares the successor with the coordinator's own manifest first, and fails at once with the cure, which the guide gives. See [the removed coordinator](removed-coordinator-returns-in-successor.md).

**Test.** `TestASuccessorUndoesNoChangeToTheOldEpoch` in test/e2e, which also follows the cure.

State: fixed
