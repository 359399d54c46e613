# `backup export --offline` passed over a damaged log of freezes

**Found by** a model tester.

**Steps.** Freeze a key, and stop the parties. Flip one bit of a party's `policies/freezes.log`, and export there with `--offline`. Lose all disks, and restore.

**Result.** Export, verify and restore exited with 0, and the frozen key signed.

**Cause.** Reading the log skipped damage in silence, and only a running party's count could show the loss.

**Fix.** An offline export and `succession check` fail for unreadable bytes in the log, for fewer records than `freezes.cursors` counts, and for a volume that is not mounted. Export still writes what it can. A party saves its cursors after each write, and only while it has caught up with its peers, so they excuse damage that has been made up for. Version 2 of that file adds the log's size, for a torn last write.

**Cost.** A write that a crash tore fails those commands too, until the party has run again.

Nothing on the disk shows a log that was lost together with its cursors.

**Test.** `TestAStoppedPartysDamagedLogIsNotIntactUntilItHasCaughtUp` in `internal/party/freezes`, and `TestAnOfflineExportNamesADamagedLogOfFreezes` in `test/e2e`.

State: fixed
