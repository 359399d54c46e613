# An ID whose key no running party has gets `retry` that is not marked as doubt

**Found by** one of 10,000 fresh seeds of the simulator, 578537293454. Every party of a 3-of-5 cluster is forked, and a key is then made and signs. All processes die but three forks, which are older than the key.

**Effect.** Lookups and repeats of the signed ID get `retry` for as long as that lasts. That is no wrong answer, but it lacks `in_doubt`, so a caller that waits for that mark never stops.

**Cause.** We have read only the seed's story. A coordinator that has seen the key [does not let rolled-back parties call it unknown](rolled-back-quorum-calls-key-unknown.md), and seems to count them as catching up. Whether that should be doubt, or the referee asks too much, is not settled.

**Test.** `TestAnIDWhoseKeyNoRunningPartyHasEndsOrIsInDoubt` in `internal/testing/sim`. It replays the seed, so a change in the order of messages may need a script in its place.

State: open
