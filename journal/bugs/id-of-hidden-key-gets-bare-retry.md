# An ID whose key no running party had got `retry` that was not marked as doubt

**Found by** one of 10,000 fresh seeds of the simulator, 578537293454. Every party of a 3-of-5 cluster is forked, and a key is then made and signs. All processes die but three forks, which are older than the key.

**Effect.** Lookups and repeats of the signed ID get `retry` for as long as that lasts. That is no wrong answer, but it lacks `in_doubt`, so a caller that waits for that mark never stops.

**Cause.** In the seed, the call was a lookup by ID. One fork had the result and not the key, so it could show nothing, and counted as a party that had yet to look. With the two absent ones it made a lane, so no doubt was declared. Likewise, four parties that were unsure of a key always gave a bare `retry`.

**Fix.** Such a lookup is in doubt while any party is away. For a call that brings its key, the coordinator asks the parties why they are unsure. It is in doubt if they [wait for a party that is away](rolled-back-quorum-calls-key-unknown.md), or have fewer keys than the coordinator has seen.

**Cost.** One more question to the parties for such a call. A slow read of a key can mark a lookup as doubt while a party is away.

**Test.** `TestALookupIsInDoubtWhileTheFourthPartyHasAResultButNotItsKey` and `TestForksFromBeforeAKeyDoNotGetItCalledUnknown` in `internal/testing/sim`. The seed passes, but no longer tells this story.

State: fixed
