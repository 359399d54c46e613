# The only listed cell vouched for a removed one from empty disks

**Found by** a model tester.

The listed cell lost its disks, and started before its restore. A removed cell then signed with a key that had been frozen since its removal.

**Cause.** [The first fix](empty-twins-vouch-for-relisted-cell.md) left a lone cell out, so that a cell that was removed too soon could sign.

**Fix.** That exception is gone.

**Cost.** If a cell was removed before the other had any key, only a restore brings signing back.

**Test.** `TestTheOnlyCellDoesNotVouchFromEmptyDisks`.

State: fixed
