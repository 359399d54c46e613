# A memory clone can give one request ID two signatures while the other parties are connected

**Found by** the harness's `memory-clones` workload, where 24 IDs of 1.2 million got two. That workload waives the check while the clones live.

**How it shows.** Two coordinators take up one ID at the same moment, on lanes that share only the cloned party. Each signature is stored by two nearby parties, and given, before either side hears of the other. A retry that comes after the result has spread gets the same signature.

**Cause.** Two lanes may share one member, and its two copies each admit one attempt.

**Tried.** Seven of the 35 lanes can be chosen so that any two share two parties, and one of them survives any two failures. Coordinators were made to prefer those, unless another lane was 62 ms quicker.

| Simulated | Result |
|---|---|
| The two sides are 40 ms apart | One signature |
| They are 90 ms apart | Two signatures still |
| `far`, two seeds | 80% and 95% in time, where it must be 100% |

So it broke the promise on latency and did not close the hole, and it was not kept. A takeover would also have to stop believing one member that it has no share.

**Not tried.** A lane that gives its signature without word from outside it is in the position of [one side of a split](clone-and-split-sign-twice.md). So any fix must wait for a fifth party whenever one is in reach, and that party must refuse a rival's result. Every signature would then take a round trip to the fifth-nearest party, which the promise on latency leaves no room for at the distances of `far`. Hosts that delay traffic could still make a split.

**Test**, expected to fail: `TestACloneGivesOneSignatureWhileTheOthersAreConnected` in `internal/testing/sim`.

State: open
