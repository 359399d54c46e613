# Two revisions that each list a lower cell can stop all making and listing of keys

**Found by** a model tester (keys and cells).

**How it shows.** Only cell 2 is left. One revision lists cell 0, the next lists cell 1, and only then do their parties start. All have every key, and creating and listing get `retry`. Signing goes on.

**Cause.** As with [one such revision](bug-two-lower-cells-stop-keys.md), only the two lowest cells pass on the word that they have every key. The check of a revision compares it only with the one before, and `manifest revise` and `manifest sign` do not ask whether the cell that stays among the two lowest is whole.

**Why it is open.** Those commands would have to ask the cluster, and refuse. That was not tried. The manual says to wait for each cell, which is no fix.

**Way out.** [Export from cell 2, and restore that](../docs/runbook.md#keys-missing) to a party of cell 0.

**Test**, expected to fail: `TestTwoLowerCellsMayBeListedBeforeEitherStarts` in `internal/keys`. It also runs the way out.

State: open
