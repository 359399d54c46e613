# One tenant's bulk of jobs made another tenant's jobs late or refused

**Found by** a model tester.

Beside 32 batches of 1,000 jobs, 160 of a quiet tenant's 200 missed 250 ms.

**Cause.** All namespaces waited for the store in one line, and a transaction could take two whole batches.

**Fix.** Namespaces fill each transaction in turn, and it takes no call that would carry it past 1,024 rows. A call of over 256 jobs joins no smaller one that another namespace has begun.

**Cost.** Calls of over 512 jobs each have a transaction of their own.

**Test.** `TestOneOwnersBulkHoldsAnotherUpForOneRound` in `internal/base/gather`.

State: fixed
