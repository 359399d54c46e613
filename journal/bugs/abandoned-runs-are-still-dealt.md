# Abandoned runs are still dealt, faster than a party can deal them

**Found by** a model tester, on real processes with `bip445`.

While one party asked for a run to be tried later, the coordinator began another every 160 ms, and the other six computed the dealing of each. On secp256k1 a dealing of 1,000 keys takes 0.4 s, so the queue grew. After ten seconds of that, keys came 21 and 31 s after the fault had ended. On starved cores none came in 230 s, which we infer was the same.

**Fix.** A dealing or a check is skipped if its run has ended by the time that it gets a core. With the dealing alone skipped, the keys came after 8 s.

**Test.** `TestARunThatIsAbandonedWhileItsJobWaitsCostsNothing` in `internal/keys/create`.

State: fixed
