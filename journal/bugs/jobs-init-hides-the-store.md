# `jobs init` could hide a store behind a new, empty one

**Found by** a model tester.

Run as a user with a schema of its own, it printed a new identity, and the running gateways lost their store.

**Cause.** `CREATE TABLE IF NOT EXISTS` looks only in the first schema of the search path.

**Fix.** It makes the table only if the whole path has none.

**Cost.** None.

**Test.** `TestMakingAStoreAgainAsAnotherUserHidesNone` in `test/interop`.

State: fixed
