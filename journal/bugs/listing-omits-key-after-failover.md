# After a failover, listings left out a key that a create had returned

**Found by** a model tester (keys, cells and backups).

**How it showed.** The first cell's site was lost within one trip of a create's return, and that cell was removed. While one party of the second was down, every listing succeeded without the key.

**Cause.** The first cell shows a key once the second has it on disk, and says so a trip later. A party took any run that nobody called confirmed for one that no client knew, which holds only for its own cell's runs.

**Fix.** Outside the cell that the epoch began with, a party gives no listing while it has an unconfirmed run that another cell may have confirmed. That is any run from before the revisions under which this process has seen its cell make keys.

**Cost.** Listings, and lookups of that label or of keys that do not exist, then get `retry` until all seven are up to confirm the run. It signs by its ID meanwhile. If a party is gone for good, that takes a succession. Confirming it with fewer could give the label a second key.

**Test.** `TestACellThatTakesOverLeavesNoReturnedKeyOutOfAListing` in `internal/keys`, which fails without the fix, and `TestAKeyThatALaterCellStrandedItselfStopsNoListing`.

State: fixed
