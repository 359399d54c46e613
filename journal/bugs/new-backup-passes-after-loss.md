# An export to a new directory passes after every party has lost a key

**Found by** a model tester, in the fix of [an earlier bug](rollback-of-all-goes-unseen.md).

Every party goes back to an older disk or backup, and the coordinators report lost keys. `backup export` to a new directory still succeeds. An operator who then deletes earlier backups may delete the last copy of those keys.

**Cause.** An export compares its directory with its party, and neither has a trace of the keys. It asks no coordinator.

**Fix.** A coordinator's heartbeat says whether the cell lacks anything that it has noted, and the party's status passes that on. `backup export`, `backup verify` and the retirement check fail on it. An export also fails while no coordinator is heard, unless its epoch has a successor, or has only inherited keys.

**Cost.** An export needs one running coordinator, or `--offline`. A dishonest coordinator can make these commands fail, and is named. The backup is written in either case. A coordinator with no note has nothing to miss.

**Test.** `TestAnExportToANewDirectoryNoticesThatEveryPartyHasLostAKey` in test/e2e, which loses the key by restoring an older backup.

State: fixed
