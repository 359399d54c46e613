# A cancel says `outcome_unknown` for a signature that is about to be stored

**Found by** a model tester (request IDs).

A cancel waited neither for a member that was away, nor for a hand-over.

**Fix,** as part of [one ruling](../one-ruling.md). It waits for both, as a request to sign does.

**Test.** `TestACancelWaitsForASignatureThatIsOnItsWay` in `internal/testing/sim`.

State: fixed
