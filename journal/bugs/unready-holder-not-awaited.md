# `outcome_unknown` is said while the parties that hold the signature are up but not ready

**Found by** a model tester (request IDs).

A party that said that it was not ready was no longer waited for. Nor was one that was paused, once the stamp had closed.

**Fix,** as part of [one ruling](../one-ruling.md). Both are waited for, for 30 s. A party whose reads fail, which used to be waited for for ever, gets the same 30 s.

**Test.** `TestHoldersThatAreNotReadyAreAwaited`, `TestHoldersThatArePausedAreAwaitedButNotForEver` and `TestAPartyThatNeverLooksHoldsNoAnswerUpForEver` in `internal/testing/sim`.

**Since then** that wait and its tests are gone: [only proofs are final](../only-proofs-are-final.md), and such an ID is in doubt at once. `TestAPartyThatNeverLooksLeavesAnIDInDoubtAtOnce` in `internal/testing/sim` shows that.

State: fixed
