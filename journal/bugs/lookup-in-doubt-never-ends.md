# A lookup of an ID in doubt gets `retry` until its stamp closes

**Found by** a model tester (request IDs).

Any seat with a holder made a lookup wait, even if a member of its attempt had ended, or had never released a share.

**Fix,** as part of [one ruling](../one-ruling.md). A lookup judges the attempt as a takeover does. It says `outcome_unknown` once the attempt is lost and its call can no longer try again, and `not_found` if it never finished.

**Test.** `TestALookupOfAnIDInDoubtEnds`, `TestALookupWaitsForACallThatMayTryAgain` and `TestALookupOfAnAttemptThatNeverFinishedEnds` in `internal/testing/sim`.

A tester also saw 127 lookups get `retry` well after a load had stopped. That run was not traced or repeated. The simulator now demands a final answer to each kind of call within 35 s.

**Since then** that wait and its tests are gone: [only proofs are final](../only-proofs-are-final.md), and such an ID is in doubt at once. `TestALookupOfAnIDInDoubtSaysSo` in `internal/testing/sim` shows that. An attempt that never finished is in doubt too, until its request is sent again, since [a member may be denying its share](lying-signer-denies-signature.md).

State: fixed
