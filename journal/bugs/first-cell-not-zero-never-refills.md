# In a cluster whose first cell was not number 0, lost disks stopped listing and creating

**Found by** a model tester (backups, cells and successions).

**How it showed.** A cluster was assembled with cell 1 alone, and revised once. After four disks were lost, the other three did not make their peers whole. Nor did one restore.

**Cause.** One whole peer is enough only in the cell that has made every key. After the first revision, only the number 0 says which cell that is.

**Fix.** `manifest assemble` refuses a cluster with no cell 0. One that exists already counts as a cell that was added later, where [one restore is now enough](later-cells-need-four-restores.md). Its manifest looks just like that of a cluster whose cell 0 was removed, so no more can be inferred.

**Test.** `TestAClusterBeginsWithCellZero` in test/e2e.

State: fixed
