# A cancel says `outcome_unknown` for a signature that is about to be stored

**Found by** a model tester (request IDs).

A cancel waits neither for a member that is away, nor for a hand-over. There was no time to fix it.

Test, expected to fail: `TestACancelWaitsForASignatureThatIsOnItsWay` in `internal/testing/sim`.

State: open
