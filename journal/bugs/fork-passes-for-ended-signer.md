# Under a fork, `outcome_unknown` is said of a signature that is rebuilt seconds later

**Found by** a model tester (request IDs).

A coordinator that reached the copy took the original for ended.

**Fix,** as part of [one ruling](../one-ruling.md). A seat that another party still reaches has not ended, and a copy's reply does not speak for it.

**Test.** `TestAForkedSignerDoesNotPassForEnded` in `internal/testing/sim`.

State: fixed
