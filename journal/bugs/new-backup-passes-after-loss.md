# An export to a new directory passes after every party has lost a key

**Found by** a model tester, in the fix of [an earlier bug](rollback-of-all-goes-unseen.md).

Every party goes back to an older disk or backup, and the coordinators report lost keys. `backup export` to a new directory still succeeds. An operator who then deletes earlier backups may delete the last copy of those keys.

**Cause.** An export compares its directory with its party, and neither has a trace of the keys. It asks no coordinator.

**To try.** Compare the backup with the coordinators' notes too. No fix has been attempted.

**Test.** `TestAnExportToANewDirectoryNoticesThatEveryPartyHasLostAKey` in test/e2e, which loses the key by restoring an older backup.

State: open
