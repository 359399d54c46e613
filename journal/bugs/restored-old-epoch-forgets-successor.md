# An old epoch that was restored forgot its successor, and a label got two keys

**Found by** a model tester (backups, cells and successions).

**How it showed.** After a handover, the old parties lost their disks and were restored from their latest backup. Through a coordinator that lacked the successor's manifest, they made a key whose label then got another in the successor.

**Cause.** That an epoch has a successor was kept only in the data directories, and a restore made the party whole without it.

**Fix.** A backup's index carries the successor's signed manifest. A restore leaves it for the party, which passes it on as it would any other. A mere flag would not do, since peers cannot take one party's word for closing an epoch. `backup verify` fails for a backup that lacks a successor which its party knows, so one from before the handover is noticed like any other that is out of date.

**Test.** `TestAnOldEpochThatIsRestoredStillMakesNoKey` in test/e2e.

State: fixed
