# During a handover from two cells, a listing left out keys that the one before it had returned

**Found by** a model tester (backups, cells and successions).

**How it showed.** The handover finished runs that a killed coordinator had left. Cell 1 listed them, and cell 0 then gave a whole listing without them.

**Cause.** A party that had closed withheld those runs and still confirmed them, so its twin showed them. Its own listing skipped them silently.

**Fix.** It does not confirm them, and [lists nothing](successor-key-called-unknown.md). `TestAKeyCertifiedAfterTheEstateIsNeverConfirmed` demanded a listing from the old epoch, which is the fault, so it demands `retry`.

**Test.** `TestTheSecondCellShowsNoKeyThatWasCertifiedLate` in internal/keys.

State: fixed
