# Twins on empty disks vouched for a cell that was listed again

**Found by** a model tester.

The cell that had stayed lost its disks, and started before its restore. The other then signed with a key that had been frozen in its absence.

**Cause.** A party vouched to a twin on the strength of the manifest alone.

**Fix.** It vouches to no twin while it has no keys and is not known to be new, [as for a removed cell](new-cell-takes-keys-from-removed-cell.md).

**Cost.** The relisted cell waits for the restore.

**Test.** `TestANewCellDoesNotVouchForOneThatMissedAFreeze`.

State: fixed
