# `backup export` passed in a first cell that was cut off, while the cluster had keys that the backup lacked

**Found by** a model tester (backups, cells and successions).

**How it showed.** Cell 0 ran on behind a cut. The operators removed it, and cell 1 made a key. Export and verify at cell 0 said "that is all 3 keys", of 4.

**Cause.** A party that took its own cell for the one that makes keys needed no word from the cell that takes over.

**Fix.** It needs a link to its twin in each of the two lowest cells. One twin is enough, since a cell makes no key without all its parties. The cost is that an export still writes, and exits with status 1, while that twin is down. An old epoch's party also says that its count is of that epoch alone.

**Test.** `TestAnExportNeedsWordFromTheCellThatWouldTakeOver` in test/e2e.

State: fixed
