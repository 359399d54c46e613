# A saga demanded a handover from parties that had provably lost a freeze

**Found by** seed 97496203413238 of the [sagas](../sagas.md). The fault was the checker's.

A coordinator with an empty disk ran just long enough to note the tallies, and not to copy a freeze. Every party then lost that freeze, and they refused to hand over, as the runbook says.

**Fix.** If the ledger finds that no node need know some freeze, and the refusal names lost freezes, the saga deletes the notes as that advises. The handover must then end.

**Test.** "a note that has counted a freeze and not copied it" in `TestSagasThatOnceFailed`.

State: fixed
