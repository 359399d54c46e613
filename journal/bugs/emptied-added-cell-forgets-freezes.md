# A lone added cell on empty disks vouches for a removed one

**Found by** the model that fixed [an earlier bug](empty-only-cell-vouches-for-removed-cell.md).

A cell is added, and the first is removed and stopped. A key is frozen. The added cell loses every disk, and starts before its restore, while the removed one runs again. That one then signs with the frozen key, and hands it on without the freeze.

**Cause.** A lone added cell may vouch while it has no keys, so that a cell that was removed too soon can still fill it. On empty disks, it cannot tell that it has had them.

**To try.** Record outside the cell's disks, as in the manifest, that it has been filled. No fix has been attempted.

**Test.** `TestALoneAddedCellDoesNotVouchOnceItHasLostItsDisks` in internal/party/freezes.

State: open
