# After a freeze in the successor, the old party's export failed for good

**Found by** a model tester, on real processes. It blamed sound files.

**Cause.** [An earlier fix](backup-passes-without-freezes.md) compared the party's count of freezes with one that skipped the successor's records.

**Fix.** [Those are no longer skipped](old-backup-drops-successors-freezes.md).

**Cost.** None.

**Test.** `TestASuccessorsFreezesAreInTheOldBackup` in `internal/keys/backup`.

State: fixed
