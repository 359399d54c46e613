# A dump that was restored with `--data-only` passed for the store

**Found by** a model tester.

The table was emptied and refilled from an earlier dump. A running gateway signed a lost job again, and one that was `never_signed`.

**Cause.** The store's mark had the table's OID, which such a restore keeps.

**Fix.** It has the transaction that wrote its row instead, which must match the row's `xmin`.

**Cost.** Whatever writes the rows anew, such as `pg_repack` or some forms of `ALTER TABLE`, stops jobs until `jobs accept-loss`.

**Test.** `TestADatabaseThatMayHaveLostJobsWaitsForItsOwner` in `test/interop`.

State: fixed
