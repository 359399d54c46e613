# One lying party can have a request refused as `cancelled`, though nobody cancelled it

**Found by** the simulator's referee, once a liar [no longer excused every refusal](../excuses.md). It showed in two seeds of 1,500, and was not tried on real processes.

**How it shows.** A stamp has only four seats left, and one of them says that the ID was cancelled. The caller is told that the ID yields no new signature. If that party later takes part, the ID is signed after all.

**Cause.** `ballot.Case.Rule` says `cancelled` once the cancelled seats leave no lane. With four seats, that takes one party's word.

**What was tried.** Say `cancelled` only on the word of four seats, and `outcome_unknown` on fewer. That was tried and undone. An ID that was truly cancelled then gets `outcome_unknown` after fewer restarts, on which `SignJob` signs the cancelled job under a new ID. That takes no liar, so it is worse.

**Fix.** `cancelled` takes four cancelled seats after all, and fewer leave the ID in doubt, since [only proofs are final](../only-proofs-are-final.md). `SignJob` now [stores a cancel with the job](../jobs-in-doubt.md), so doubt does not make it sign one that was cancelled.

**Test.** `TestOneLiarCannotCallAnIDCancelled` in `internal/testing/sim`.

State: fixed
