# A first cell that was cut off from its own removal left later keys out of listings

**Found by** a model, while fixing [its `unknown_key`](cut-off-cell-calls-key-unknown.md).

**How it shows.** The first cell and a coordinator are cut off from the second cell and from the operators. Those remove the first cell, and keys are made. A listing at that coordinator is what it was at the cut.

**Cause.** The first cell gets the same messages as when the second is down, and it was meant to list then.

**Fix.** A listing takes the second cell's word, as `unknown_key` does. The refusal names that cell, and ends when any four of its parties are back, or when it is removed. A lease would not do: it would have to outlast any outage of the second cell, which would wait as long to make a key.

**Cost.** No listing while the second cell is down, even in [a cell that was restored alone](restore-one-cell-of-two.md). Keys are still found by label and ID, and sign.

**Test.** `TestACellThatIsCutOffFromItsRemovalListsEveryKey` and `TestConfirmedKeysAreFoundAfterARestartWithTheSecondCellDown` in `internal/keys`. Older tests and two testers' scripts demanded a listing while the second cell was down. They now demand a refusal that names it, and the listing once it is back or removed.

State: fixed
