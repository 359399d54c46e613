# A cancel that overtakes one stalled signer stays in doubt

**Found by** a model tester's script, which pauses one signer for 0.6 s and cancels 20 requests meanwhile. In three runs, 1, 20 and 20 of them had such shares.

**Cause.** Some members release their shares, and the rest are marked first. No signature can be made, but a member that lied would look the same, so `never_signed` is ruled out.

**Tried.** [Closing the name](../closing-names.md) ends it, as `outcome_unknown`. The same script counts that as a fault, since nothing has failed for good and the stamp is open. So that is done only once the coordinator has gone. To allow it always is one clause in `Case.Hopeless`. Nobody has tried letting the stalled member finish.

**Test**, expected to fail: `TestACancelThatOvertakesARunningCoordinatorEnds` in `internal/testing/sim`.

State: open
