# A memory clone could give one request ID two signatures while the other parties were connected

**Found by** the harness's `memory-clones` workload, where 24 IDs of 1.2 million got two.

**How it showed.** Two coordinators took up one ID at the same moment, on lanes that shared only the cloned party. Each signature was stored by two nearby parties, and given, before either side heard of the other.

**Cause.** Two lanes may share one member, and its two copies each admit one attempt.

**Fix.** Before it publishes, a request that may have a rival [canvasses](../ratifying.md) every seat that is within a round trip of 120 ms. It gives way to a stored result, and waits for that of any other call's share. Of two racing calls only one need look, so a request that comes first to the coordinator which opened its stamp does not. Hand-overs, takeovers and cancels canvass too. It holds with three parties cloned.

**Tried before.** Seven of the 35 lanes can be chosen so that any two share two parties. To prefer those still gave two signatures with the sides 90 ms apart, and left 80% and 95% of `far` in time.

**Cost.** A request at another coordinator than its stamp's takes a round trip to the farthest near seat, which is 70 ms in three sites, and three more questions. A seat that keeps silent can add 120 ms, and one that lies 420 ms. Neither stops the signing.

**What is left** is all [a split](clone-and-split-sign-twice.md) in effect, and listed there. So the workload, which cuts parties off and changes messages, still waives the check while its clones live. At a tenth of its rate it showed no second signature before the fix or after, so only the simulator shows the fix.

**Test.** `TestACloneGivesOneSignatureWhileTheOthersAreConnected`, `TestTwoCompleteAttemptsGiveOneSignature` and `TestNoCanvassStopsFourPartiesSigning` in `internal/testing/sim`.

State: fixed
