# After a coordinator's pause of over 30 s, a party that was paused for 3 s passed for ended

**Found by** a model tester (the core).

**How it showed.** A stamp had four seats. The coordinator was paused for 32 s, and one seat for 3 s as it woke. Open IDs got `outcome_unknown`, and were signed a moment later.

**Cause.** The coordinator counted its own sleep towards each party's 30 s.

**Fix.** After a pause of its own of over a second, it waits afresh.

**Test.** `TestACoordinatorsOwnPauseIsNoPartysAbsence` in internal/coordinator/judge.

**Since then** that wait and its tests are gone: [only proofs are final](../only-proofs-are-final.md), and such an ID is in doubt at once. `TestHoldersThatAreTheLastBackAfterAnOutageAreAwaited` in `internal/testing/sim` shows that.

State: fixed
