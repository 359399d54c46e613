# A restore that is out of date passes for the latest, if nothing newer is left

**Found by** a model tester (backups), by reading, in two forms.

**How it shows.** A party is restored and then stays away, so it keeps its `keys/restored` mark while keys are made. Later every other disk in reach is lost, and it starts. Or an old epoch loses every disk and is restored from a backup from before its handover, and no coordinator has the successor's manifest. Either way the parties make keys, and a label can get a second.

**Why there is no fix.** Both are [a rollback of all seven](rollback-of-all-goes-unseen.md). Every process starts on the bytes that it would have had if the disks had been lost just after that backup, and a restore must work then. A mark that expired would need a clock, which the host sets, and would leave the same restore made today.

The mark goes as soon as the party sees that the lowest cell has the keys, and any node in reach that knows of the successor closes the epoch again. `backup verify` fails for both backups while the cluster runs, and [`restore --keys`](restore-ignores-missing-keys.md) for one that lacks keys.

**Tests.** `TestARestoreInAThirdCellDoesNotSpeakForLaterKeys` in `internal/keys` and `TestAnOldEpochThatIsRestoredStillMakesNoKey` in test/e2e show those guards.

State: no fix
