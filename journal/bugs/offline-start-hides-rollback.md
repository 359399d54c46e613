# A restored party that first started with no network made `audit find` silent

**Found by** a model tester. It was trying to break [the fix that caused this](export-before-start-hides-rollback.md).

**Cause.** That run added a record which no peer knew to follow a rollback, and the lapse began there.

**Fix.** The lapse begins no later than the last export before a peer noticed.

**Cost.** An unnoticed run and then an export, both before any peer notices, still hide it.

**Test.** `TestARunThatNoPeerMetDoesNotHideARollback` in `internal/ops/audit`.

State: fixed
