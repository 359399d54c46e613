# A first cell that is cut off from its own removal leaves later keys out of listings

**Found by** a model, while fixing [its `unknown_key`](cut-off-cell-calls-key-unknown.md).

**How it shows.** The first cell and a coordinator are cut off from the second cell and from the operators. Those remove the first cell, and keys are made. A listing at that coordinator is what it was at the cut.

**Why there is no fix.** The first cell and its coordinator get the same messages as when the second cell is down, so they answer alike. The second cell gets the same as when the first is dead. So one of three things must go: listing while the second cell is down, making keys after a dead first cell is removed, or this.

| Option | Outcome |
|---|---|
| Refuse listings while the second cell is silent | Tried. It mends this case, and fails five tests of promised behaviour. It brings back two reported bugs, [a cell that is restored alone](restore-one-cell-of-two.md) and [listing after a second cell dies](stranded-key-stops-listing.md), which take no cut and no revision. |
| Make no key until the removed cell has acknowledged it | A cell that is lost never would |
| Let the right to list expire | A lease has to outlast an outage of the second cell, and the second cell would have to wait as long to make a key |

A backup does not rest on a listing, since export needs fresh word from the second cell.

**Test**, expected to fail: `TestACellThatIsCutOffFromItsRemovalListsEveryKey` in `internal/keys`.

State: no fix
