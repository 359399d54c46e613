# A cancel that races its request says `outcome_unknown` for an ID that was never signed

**Found by** a model tester (request IDs).

An attempt that one member never joined counts as if it might once have been complete. There was no time to fix it.

Test, expected to fail: `TestACancelThatOvertakesAMemberSaysNeverSigned` in `internal/testing/sim`.

State: open
