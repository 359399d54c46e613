# `sqlstore`'s mark still blocks a data-only restore if the table was emptied with DELETE

**Found by** a model tester.

**Steps.** Dump with `--data-only`. `DELETE FROM oncesig_jobs`, run `Schema`, and load the dump with psql.

**Result.** Psql reports a duplicate key, loads nothing, and exits 0. 15 of 15 signed jobs got a second signature, and 5 of 5 `never_signed` ones were signed.

**Cause.** The mark is named after the server and the table's file (`addMark`, client/sqlstore/sqlstore.go), and DELETE changes neither.

**Test.** `sqlstore-mark-blocks-restore-after-delete.mjs`, for `test/open/run`.

State: open
