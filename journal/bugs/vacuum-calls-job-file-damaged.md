# `VACUUM` on the file of jobs stopped all jobs as damage

**Found by** a model tester.

**Cause.** `sqlite3` writes pages without their checksums. A shell with an open transaction also kept gateways from committing.

**Fix.** A gateway that cannot begin or commit a transaction reads the whole chain, whose entries have checksums of their own. If none is missing, it writes the file anew, as a migration does.

**Cost.** Jobs get `retry` meanwhile.

**Test.** `TestOrdinaryUseOfSQLiteStopsNoJob` in `test/interop`.

State: fixed
