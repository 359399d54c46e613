# An ID whose key no running party had got `retry` that was not marked as doubt

**Found by** one of 10,000 fresh seeds of the simulator, 578537293454. Every party of a 3-of-5 cluster is forked, and a key is then made and signs. All processes die but three forks, which are older than the key.

**Effect.** Lookups and repeats of the signed ID get `retry` for as long as that lasts. That is no wrong answer, but it lacks `in_doubt`, so a caller that waits for that mark never stops.

**Cause.** Four parties that were unsure of a key always gave a bare `retry`. Only a coordinator that had seen their counts of keys fall marked it as doubt. The seed was not traced further, and no longer tells this story.

**Fix.** The coordinator asks such parties why they are unsure. If they [wait for a party that is away](rolled-back-quorum-calls-key-unknown.md), or have fewer keys than the coordinator has seen, the ID is in doubt, and the refusal names the absent.

**Cost.** One more question to the parties for such a call.

**Test.** `TestForksFromBeforeAKeyDoNotGetItCalledUnknown` in `internal/testing/sim` plays the story as a script. The seed stays as `TestAnIDWhoseKeyNoRunningPartyHasEndsOrIsInDoubt`.

State: fixed
