# Behind a thin link, a restarted coordinator fetches commitments for ever

**Found by** the network.

A block that takes over 2 s is given up and asked for again, at the back of the same queue. There was no time to fix it.

Test, expected to fail: `TestCommitmentsThatComeLateAreUsed` in `internal/testing/sim`.

State: open
