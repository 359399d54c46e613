# A dump that was taken before the upgrade passes for the store

**Found by** a model tester.

**Steps.** `jobs init` with 4d75b8c5, and `pg_dump`. Run the new release: sign one job and cancel another. Stop the gateway, `pg_restore --clean`, and start it.

**Result.** Another signature, and a signature for the `never_signed` job.

**Cause.** The old release's identity row has an empty mark, and `Guard` adopts any empty mark (`mark.stored = ''`). By reading, `sqlstore` does the same with a table that has no mark's row.

**Test.** `dump-from-before-upgrade-signs-again.mjs`, for `test/open/run`.

State: open
