# After a `sqlstore` is moved by a dump, the old server signs its jobs again

**Found by** a model tester, on real processes, with `pg_dump` and with `pg_upgrade`. A job that the new server had ended got a second signature at the old one.

**Cause.** The table's identity had the server's `system_identifier` and the database's oid, so the parties took the two for different stores.

**Fix.** A writer's first mark keeps that identity in a row, which dumps carry. A random one would not do: a snapshot from before the row must still come to the same.

A second tester broke that three ways. A dump from before the upgrade has no such row, so the first value now comes from the server that the table's mark names. And where a dump was loaded into a table that had ended jobs, the older of two rows counted, which left one store's copies unwatched. Such a table is now refused until its owner deletes one.

**Cost.** A copy for testing that is used with the same parties now stops the original, as a gateway's does.

**Tests.** `TestOnlyOneOfASQLStoreAndItsDumpEndsAJob`, `TestADumpOfATableThatHasNoMarkYetIsTheSameStore` and `TestATableWithTwoStoresRowsWaitsForItsOwner` in `test/interop`.

State: fixed
