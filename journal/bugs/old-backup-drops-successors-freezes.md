# The old epoch's backup left out freezes made since the handover

**Found by** a model tester, on real processes. After a restore of the old epoch, a coordinator that still used it signed with a frozen key.

**Cause.** Old parties store and obey the successor's records, but export, verify and restore skipped them.

**Fix.** They are kept like any other. Their certificates are checked against the party's successor, or the one that the backup's index names.

**Cost.** None.

**Test.** `TestASuccessorsFreezesAreInTheOldBackup` in `internal/keys/backup`.

State: fixed
