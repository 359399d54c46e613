# A cancel says `outcome_unknown` at once when one of a stamp's last four parties is paused

**Found by** a model tester (request IDs).

Nothing asks whether a seat that is away could make up the four. There was no time to fix it.

Test, expected to fail: `TestACancelWaitsForAPausedSeat` in `internal/testing/sim`.

State: open
