# A coordinator gave a lost freeze back to the old epoch, and signed with that key in the successor

**Found by** a model tester.

**Cause.** Each epoch had its own copy of the freezes.

**Fix.** There is [one memo](../facts.md) for all epochs.

**Test.** `TestSagasThatOnceFailed` in `internal/testing/sim`.

State: fixed
