# A first cell that was rebuilt listed without a key that a create had returned

**Found by** a model tester (keys and cells).

**How it showed.** Cell 0's site was lost, with its disks, within one trip of a create's return. A revision moved the cell, and six of its parties started on empty disks. Every listing succeeded without the key until the seventh was up.

**Cause.** The fix for [the same fault after a failover](listing-omits-key-after-failover.md) exempted the cell that the epoch began with, since that cell knows what it has confirmed. On new disks it does not.

**Fix.** A party of that cell that starts without every key also gives no listing beside an unconfirmed run of an earlier revision. That lasts until it is whole and has no unconfirmed run. It outlasts restarts by the empty mark `keys/rebuilt`, which is written before the party can be whole.

**Cost.** Listings then get `retry` until all seven are up to confirm the run. A party that is restored from a backup still goes by that backup.

**Test.** `TestARebuiltFirstCellLeavesNoReturnedKeyOutOfAListing` in `internal/keys`. It fails at first without the fix, and after restarts without the mark.

State: fixed
