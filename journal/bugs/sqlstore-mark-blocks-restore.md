# `sqlstore`'s mark made a data-only restore load nothing, and every job was signed again

**Found by** a model tester.

A new database got `sqlstore.Schema`, and then the old one's rows through `psql`. That printed one error, loaded no job, and exited with 0.

**Cause.** [An earlier fix](job-lost-by-asynchronous-failover.md) gave every table a mark under one name, so the dump's collided with the new table's.

**Fix.** A mark is named after [the time at which it was made](sqlstore-mark-blocks-restore-after-delete.md). A table with two is refused until the loss is accepted, and then has the dump's jobs.

**Cost.** Each such restore leaves one more row.

**Test.** `TestADumpLoadsIntoATableThatHasJustBeenMade` in `test/interop`.

State: fixed
