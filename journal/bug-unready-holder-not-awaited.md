# `outcome_unknown` is said while the parties that hold the signature are up but not ready

**Found by** a model tester (request IDs).

A party that says that it is not ready is no longer waited for. There was no time to fix it.

Test, expected to fail: `TestHoldersThatAreNotReadyAreAwaited` in `internal/testing/sim`.

State: open
