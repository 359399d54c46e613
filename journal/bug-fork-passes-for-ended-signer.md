# Under a fork, `outcome_unknown` is said of a signature that is rebuilt seconds later

**Found by** a model tester (request IDs).

A coordinator that reaches the copy takes the original for ended. There was no time to fix it.

Test, expected to fail: `TestAForkedSignerDoesNotPassForEnded` in `internal/testing/sim`.

State: open
