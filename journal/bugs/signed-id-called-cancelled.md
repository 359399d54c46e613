# A request for an ID that was signed and then cancelled got `cancelled`

**Found by** the independent checker, some milliseconds after a cancel had returned the signature.

Cancelled seats were enough for that refusal, though they kept all four shares and the result was on its way.

**Fix,** as part of [one ruling](../one-ruling.md). No call gets a final refusal while an attempt may be rebuilt or handed over.

**Test.** `TestASignedIDIsNotCalledCancelled` in `internal/testing/sim`, and `TestEveryFinalAnswerIsTrue` in `internal/coordinator/ballot`.

State: fixed
