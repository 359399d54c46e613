# A first cell that is cut off from its own removal leaves later keys out of listings

**Found by** a model, while fixing [its `unknown_key`](bug-cut-off-cell-calls-key-unknown.md).

**How it shows.** The first cell and a coordinator are cut off from the second cell and from the operators. Those remove the first cell, and keys are made. A listing at that coordinator lacks them.

**Why there is no fix.** To the first cell this looks just like a second cell that is down. It must list keys then: four parties are promised to be enough, and [a cell that is restored alone](bug-restore-one-cell-of-two.md) has no other. Refusing would trade this case for a far more common one. The listing is what it was at the cut. A backup does not rest on it, since export needs fresh word from the second cell.

**Test**, expected to fail: `TestACellThatIsCutOffFromItsRemovalListsEveryKey` in `internal/keys`.

State: no fix
