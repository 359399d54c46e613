# Two tenants' batches stopped each other

**Found by** a model tester.

It came from [keeping tenants apart](one-tenants-jobs-hold-up-anothers.md), and no release had it. With batches of 260 and a distant database, at most 2,860 of 36,400 jobs were signed.

**Cause.** A large call joined no transaction that another tenant had begun. Tenants take turns, so each transaction had one call.

**Fix.** It stays out only of one that has few jobs.

**Cost.** None.

**Test.** `TestTwoOwnersLargeCallsShareRounds`.

State: fixed
