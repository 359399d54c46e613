# Behind a thin link, a restarted coordinator fetches commitments for ever

**Found by** a model tester, of the network.

Behind 20 Mbit/s, a restarted coordinator kept its link full and had 3 of 35 lanes. It signed nothing once a party died.

**Cause.** A block that took over 2 s was given up and asked for again, at the back of the same queue.

**Fix.** A coordinator waits for each party twice as long as its last block took, from 2 to 64 s. A block that was given up counts too, though it cannot be used, since its party burns it. Silence lengthens no wait, and a party that is slow on purpose delays only its own lanes.

Test: `TestCommitmentsThatComeLateAreUsed` in `internal/testing/sim`.

State: fixed
