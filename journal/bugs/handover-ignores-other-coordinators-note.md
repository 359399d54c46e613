# A handover ended while another coordinator knew of lost keys, and a label got a second key

**Found by** a model tester.

**Cause.** Each coordinator judged its own unsigned counts, for its own calls and one epoch.

**Fix.** Parties [sign their tallies](../facts.md), so any coordinator can prove a loss to them, and to their successor.

**Test.** `TestWhatOneCoordinatorHasSeenHoldsForAnother` and `TestWhatACoordinatorHasSeenHoldsInTheSuccessor` in `internal/keys`, and `TestSagasThatOnceFailed` in `internal/testing/sim`.

State: fixed
