# A removed cell passed an empty one for whole, and a label got a second key

**Found by** a model tester (backups, cells and successions).

**How it showed.** A cell was removed and stopped, and a key was made. The other cell then lost its disks, and rightly waited. The runbook said to start any cell that had kept its disks. The key was then `unknown_key`, and its label got another.

**Cause.** A party was whole once it had copied from a twin that had been whole at any time, so that a cell which was removed too soon could hand its keys on. But a cell that never had the keys and one that has lost them both have empty disks.

**Fix.** A twin counts only if it is whole under the latest revision. The one exception is a process that saw the twin leave, since no key can have been made without it. Otherwise it takes a restore, which is an operator's word that no key is missing.

The removed cell could have recorded whether it ever saw the other whole. That was turned down: a restore can make the other whole while it is away, and its disk is then the same in both cases.

**The cost.** A cell that was removed too soon, and then stopped, is cured by an export and a restore. Starting it used to be enough.

**Test.** `TestARemovedCellPassesNoEmptyCellForWhole` and `TestACellThatIsLeftAloneInMidCopyFinishesIt` in `internal/keys`. The seeded histories now let removed cells outlive the loss of every other disk.

State: fixed
