# A removed cell's stranded key kept an old backup from bringing the cluster back

**Found by** seeds 390 and 496 of `TestALabelKeepsItsKeyThroughLostDisksRestoresAndSuccessions`.

**How it showed.** Every disk was lost, but for those of a removed cell with a stranded key. After a restore, no other party became whole.

**Cause.** The backup did not say which runs were confirmed, so its runs were presumed. A presumed run with a rival needed every party to be whole, and the restored party offered nobody its keys until it had settled each presumed run.

**Fix.** While no peer is whole, a presumed run comes before a rival that is not in the backup and that nobody calls confirmed. A whole backup has every key that a client knows, so no client knows that rival.

**Test.** `TestAnOldBackupComesBackBesideARemovedCellsStrandedKey` in `internal/keys`.

State: fixed
