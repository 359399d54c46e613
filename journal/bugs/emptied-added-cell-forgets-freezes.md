# A lone added cell on empty disks vouches for a removed one

**Found by** the model that fixed [an earlier bug](empty-only-cell-vouches-for-removed-cell.md).

A cell is added, and the first is removed and stopped. A key is frozen. The added cell loses every disk, and starts before its restore, while the removed one runs again. That one then signs with the frozen key, and hands it on without the freeze.

**Cause.** A lone added cell may vouch while it has no keys, so that a cell that was removed too soon can still fill it. On empty disks, it cannot tell that it has had them.

**Fix.** The cell that filled it can tell. Each party records the last revision under which it saw a twin have every key. Once removed, it takes an empty cell's word only if it saw no whole twin from its last revision on. Coordinators also [give both cells the freezes back](lost-freeze-only-raises-alarm.md).

A field in the manifest would have changed what clients parse. Refusing every empty cell would have undone [an earlier fix](removed-cell-cannot-start.md).

Two leads nearby were faults too. A removed party that started on an old manifest took an empty twin's log before it heard of its removal, and needed no vouching after that. It now takes no such word from a twin with a later revision. And a twin that was cut off from its own cell vouched, so two listed cells could together hide a freeze. It now refuses.

**Cost.** One small file. If the removed cell was down while the other was filled, no party's disk differs from one after a removal that came too soon, so only the coordinators' copies keep the freeze.

**Test.** `TestALoneAddedCellDoesNotVouchOnceItHasLostItsDisks`, `TestAnEmptyTwinDoesNotInformACellThatHasYetToHearOfItsRemoval` and `TestATwinThatIsCutOffFromItsCellDoesNotVouch` in internal/party/freezes, and `TestARemovedCellWaitsForTheRestoreOfTheCellThatItFilled` in test/e2e.

State: fixed
