# With the notes lost too, a restore outside the lowest cell gave newer labels second keys

**Found by** a model's reading of [the fix for the lowest cell](unchecked-restore-frees-labels.md), and shown on real processes.

**Cause.** Only a restore in the lowest cell left `keys/restore-unchecked`. A blank party there took its restored twin's word that no key was missing.

**Fix.** Every restore without `--keys` leaves the mark, and a party tells its twins of it. A twin in the lowest cell that has never been whole takes it before it copies any key, and the restored party drops its own once that twin is whole.

**Test.** `TestNoLabelGetsASecondKeyAfterARestoreInTheSecondCell` in `test/e2e`.

State: fixed
