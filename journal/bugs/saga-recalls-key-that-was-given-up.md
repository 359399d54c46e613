# A saga demanded word of a lost key that had been given up during a handover

**Found by** seeds 73001469 and 73002565 of the [sagas](../sagas.md), in [the final check](../runs/final-check.md). The fault was the checker's.

Every party loses a key, and one coordinator's note counts it. A handover begins, and rightly waits. That note is then deleted, which is the runbook's way to give the key up, and the handover ends. No node has any trace of the key, yet the ledger forbade the successor to call it unknown.

**Cause.** The ledger lists what a handover must carry when that begins. It dropped the word from every disk when the note went, but not from that list.

**Fix.** At the handover's end, it drops word of a lost key that no longer binds the old parties. Keys that they have, freezes and revocations are carried as before, and so is word that still stands.

**Test.** `TestVerdicts` in `internal/testing/sim/ledger` has both cases.

State: fixed
