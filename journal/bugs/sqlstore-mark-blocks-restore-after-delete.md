# `sqlstore`'s mark still blocked a restore into a table that was emptied with `DELETE`

**Found by** a model tester, which was trying to break [the gateways' notes](restored-job-store-signs-again.md).

No row was loaded, and every job was signed again.

**Cause.** [The mark was named](sqlstore-mark-blocks-restore.md) after the table's file, which `DELETE` keeps.

**Fix.** It is named after the time, and made under a lock.

**Cost.** Above `read committed`, `Schema` leaves the mark to the first job.

**Test.** `TestADumpLoadsIntoATableThatHasJustBeenMade` in `test/interop`.

State: fixed
