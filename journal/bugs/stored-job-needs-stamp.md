# `SignJob` could not return a job's stored signature while the cluster was down

**Found by** a model tester, by reading (the SDK).

A `JobStore` has only a swap, so the SDK made a request ID to offer before it looked, and that needs a stamp.

**Fix.** If no stamp comes in half the call's time, it offers a blank ID, whose stamp no party knows. A new job keeps that until a real ID replaces it, and can still end as `never_signed`.
A new method would have broken every store that users have written. An empty ID would have stuck in a store that takes an empty `was` to mean an insert.

That now holds only for `CancelJob`, since `SignJob` [must ask about freezes](signjob-answers-for-frozen-key.md).

**Test.** `TestAFinishedJobsCancelNeedsNoCluster` in `client`.

State: fixed
