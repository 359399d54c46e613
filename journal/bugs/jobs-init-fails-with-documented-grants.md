# `jobs init` failed with the manual's grants on PostgreSQL 15

**Found by** a model tester.

**Cause.** Since version 15 only a database's owner may create tables in `public`. The manual named only the rights for using the table.

**Fix.** The manual has the owner make the store, and the refusal says so.

**Test.** `TestMakingAStoreTakesTheRightsThatTheManualNames` in `test/interop`.

State: fixed
