# After a coordinator's pause, a paused seat passed for one that had ended

**Found by** a model tester.

**How it showed.** A stamp had four seats left. Its coordinator was paused for under two seconds, and one seat was paused as it woke. New IDs got `outcome_unknown`, and could be signed a moment later.

**Cause.** A link that closes in good health is taken to mean that its process has ended. The party had closed this one because the coordinator was silent. On waking, the coordinator first read the party's last beats, so the link seemed well.

**Fix.** That inference needs the party to have echoed a beat of the last second. Otherwise it is awaited for 30 s, like any that is silent.

**Test.** `TestAPartyThatGaveUpOnAPausedCoordinatorHasNotEnded` in `internal/coordinator/judge`.

**Since then** that wait and its tests are gone: [only proofs are final](../only-proofs-are-final.md), and such an ID is in doubt at once. `TestASeatWhoseLinksWereAllResetIsAwaited` in `internal/testing/sim` shows that.

State: fixed
