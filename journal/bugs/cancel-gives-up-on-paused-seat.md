# A cancel says `outcome_unknown` at once when one of a stamp's last four parties is paused

**Found by** a model tester (request IDs).

Nothing asked whether a seat that was away could make up the four.

**Fix,** as part of [one ruling](../one-ruling.md). A cancel is told `retry` while one could.

**Test.** `TestACancelWaitsForAPausedSeat` in `internal/testing/sim`.

State: fixed
