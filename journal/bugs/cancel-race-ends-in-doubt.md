# A cancel that races its request says `outcome_unknown` for an ID that was never signed

**Found by** a model tester (request IDs).

A cancel stopped a member between its receipt and its release, when others had released their shares. Only that member's word then says that the attempt was never complete, and one liar could so hide a signature. That word is still not enough.

**Fix,** as part of [one ruling](../one-ruling.md). A seat lets the spends that it has admitted finish before it answers a cancel. A member releases only if all four admitted the spend, so with no fault all release or none does. Doubt remains if a member's receipts are held up for longer than a hedge takes.

The first test of this bug held one member's receipts for ever, and could be passed only by trusting that member. It now holds them for 70 ms, and `TestASeatReleasesNothingOnceItHasAnsweredACancel` keeps the first case.

**Test.** `TestACancelThatOvertakesAMemberLeavesNoDoubt` and `TestNoCancelThatRacesItsRequestEndsInDoubt` in `internal/testing/sim`.

State: fixed
