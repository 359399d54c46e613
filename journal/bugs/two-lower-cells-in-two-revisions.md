# Two revisions that each list a lower cell can stop all making and listing of keys

**Found by** a model tester (keys and cells).

**How it shows.** Only cell 2 is left. One revision lists cell 0, the next lists cell 1, and only then do their parties start. All have every key, and creating and listing get `retry`. Signing goes on.

**Cause.** As with [one such revision](two-lower-cells-stop-keys.md), only the two lowest cells pass on the word that they have every key. The check of a revision compares it only with the one before, and `manifest revise` and `manifest sign` do not ask whether the cell that stays among the two lowest is whole.

**Fix.** `manifest sign` refuses a revision that takes a cell from the two lowest, unless four parties of the one that stays sign that they have every key. That also stops a cell from being removed before the other has copied it.

The parties could not have mended it afterwards. If cells 0 and 1 had run, made keys that cell 2 missed, and lost their disks, every disk would be the same as here. Cell 2 could be trusted only if no key were made without its leave, and a third cell that is down would then stop the making of keys.

**What is left.** `--offline` asks nobody. [Export from cell 2, and restore that](../../docs/runbook.md#keys-missing) to a party of cell 0.

**Tests.** `TestNoRevisionLeavesTheKeysToACellThatHasNotCopiedThem` in `test/e2e`, and `TestARestoreMendsTwoLowerCellsThatWereListedBeforeEitherStarted` in `internal/keys`.

State: fixed
