# A successor that was rolled back signed, though the old epoch and the coordinator had the freeze

**Found by** a model tester.

**Cause.** A record that was copied from an epoch's parties went into that epoch's copy alone.

**Fix.** There is [one memo](../facts.md) for all epochs.

**Test.** `TestSagasThatOnceFailed` in `internal/testing/sim`.

State: fixed
