# A restore that was out of date passed for the latest

**Found by** a model tester (backups), by reading, in two forms.

**How it showed.** A party is restored and then stays away, so it keeps its `keys/restored` mark while keys are made. Later every other disk in reach is lost, and it starts. Or an old epoch loses every disk and is restored from a backup from before its handover, and no coordinator has the successor's manifest. Either way the parties made keys, and a label could get a second.

**Cause.** To the parties, both are [a rollback of all seven](rollback-of-all-goes-unseen.md).

**Fix.** The same note on each coordinator's disk. It holds across cells, so a restore into a new cell is noticed. It also says whether the epoch has had a successor.

A second confirmation by the operators, after the restore, was not built. They would know no more than when they chose the backup.

**Cost.** As on that page.

**What is left.** If the coordinators have lost their disks too, no node knows of anything newer. Only [`restore --keys`](restore-ignores-missing-keys.md) can then tell.

**Test.** `TestARestartedCoordinatorNoticesThatEveryPartyHasLostAKey` and `TestAnOldEpochThatForgetsItsSuccessorMakesNoKey` in test/e2e, and `TestAnOldBackupInAnotherCellDoesNotPassForTheLatest` in internal/keys.

State: fixed
