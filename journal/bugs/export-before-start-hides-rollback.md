# An export between a restore and the party's start made `audit find` silent again

**Found by** a model tester. It was trying to break [an earlier fix](find-silent-after-restored-snapshots.md).

**Cause.** The lapse began at the last export before a peer noticed, which may be of the disk that was already restored.

**Fix.** It begins at the party's last surviving record. An export counts only if the journal went on without it, as when a disk is replaced by the manual.

**Cost.** None.

**Test.** `TestASearchFailsAfterTwoDisksGoBackToAfterTheirLastExports` in `test/e2e`.

State: fixed
