# An unsigned ID got `retry` for as long as parties came and went

**Found by** a model tester (the core), in two ways.

**How it showed.** An unsigned ID of a closed stamp got only `retry` for 75 s, while one party could not read a file and a signed ID of that stamp was asked for too. It got the same for 90 s with one party dead and two frozen in turn. A party that restarts before it is ready does likewise.

**Cause.** The 30 s that a final answer waits were counted for each party, and began again when it returned, restarted, or looked for any name under the stamp.

**Fix.** Each ID also has a count of its own at each coordinator, which only finding its signature clears. After 30 s it waits for no party's disk. It still takes four parties that have looked, and still waits for the seats of an open stamp.

We kept the counts for parties, so that one bad disk does not cost every ID its own 30 s. Clearing those less readily would not have helped, since a bad sector can hide one name and no other.

**Test.** `TestPartiesThatComeAndGoHoldNoAnswerUpForEver` in `internal/testing/sim`.

**Since then** that wait and its tests are gone: [only proofs are final](../only-proofs-are-final.md), and such an ID is in doubt at once. `TestPartiesThatTakeTurnsAwayLeaveAnIDInDoubt` in `internal/testing/sim` shows that.

State: fixed
