# An export from a party that had not started since its restore left out the successor

**Found by** a model tester (backups), by reading, and then shown on the real programs.

**How it showed.** An old epoch's backup was restored, exported again with `--offline`, as the manual says for a damaged one, and that was restored. The parties [made keys again](restored-old-epoch-forgets-successor.md).

**Cause.** A restore leaves the successor in a file of its own, which the party takes up when it starts. The commands read only what the party had taken up.

**Fix.** They read that file too.

**Test.** `TestAnOldEpochThatIsRestoredStillMakesNoKey` in test/e2e now goes through such an export.

State: fixed
