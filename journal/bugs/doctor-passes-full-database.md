# `doctor` says ok for a PostgreSQL whose table's volume is full

**Found by** a model tester.

**Steps.** Keep the table on a volume other than the WAL's, and fill it. Send jobs until ten in a row are refused. Run `doctor` on the gateway.

**Result.** "ok jobs the store is the one that jobs.id names, and keeps its commits", while the log says "No space left on device".

**Cause.** `postgres.check` runs its statements on no row, so needs no room.

**Test.** `doctor-passes-full-database.mjs`, for `test/open/run`.

State: open
