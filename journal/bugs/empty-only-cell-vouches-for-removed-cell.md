# The only listed cell vouched for a removed one from empty disks

**Found by** a model tester.

The listed cell lost its disks, and started before its restore. A removed cell then signed with a key that had been frozen since its removal.

**Cause.** [The first fix](empty-twins-vouch-for-relisted-cell.md) left a lone cell out, so that a cell that was removed too soon could sign.

**Fix.** The epoch's first cell gets no such exception, since it has had the keys.

**Cost.** That cell waits for its restore.

**Left.** A lone cell that was added later, and has lost all seven disks, looks just like one that never got the keys. It takes them from a removed cell, [without the freezes that it has lost](emptied-added-cell-forgets-freezes.md).

**Test.** `TestTheOnlyCellDoesNotVouchFromEmptyDisks`.

State: fixed
