# One party on a slow link makes every unsigned ID of a closed stamp get `retry`

**Found by** a model tester (request IDs).

That party counts as in reach, and is not waited for long enough. There was no time to fix it.

Test, expected to fail: `TestOneFarPartyBlocksNoFinalAnswer` in `internal/testing/sim`.

State: open
