# Holders whose links to a coordinator were reset passed for ended

**Found by** a model tester (the core), as a lead from reading. The simulator then showed it.

**How it showed.** Two parties had a returned signature of a closed stamp, and a coordinator's links to both were reset. It said `outcome_unknown` at once, though the other five still heard them.

**Cause.** A link that closes in good health is taken for the end of its process. For seats the other parties' word overrode that, and for stored signatures it did not.

**Fix.** A party that another still reaches is awaited for 30 s, like a silent one.

**Test.** `TestHoldersThatOnlyTheOtherPartiesReachAreAwaited` in `internal/testing/sim`.

State: fixed
