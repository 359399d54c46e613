# With too few parties, or slow ones, a call about freezes took more than a second

**Found by** a model tester.

**How it showed.** With four parties paused in each of two cells, a freeze got `retry` after 1.2 to 1.3 s. With parties that were alive but slow, each of its four round trips could take 0.9 s. Reading a key among rolled-back parties got `retry` after 1.002 s.

**Cause.** Each poll had a limit, and the call had none. A second question about a key was given a whole second.

**Fix.** A call's clock starts where it comes in. One about freezes, for a key or for vouchers is answered by 950 ms. Once it is 0.6 s old, it waits only for parties that send heartbeats.

A deadline alone would let no freeze succeed on slow links or disks. So a refused call goes on, and the coordinator keeps its labels and its certificate for ten seconds. The repeat then makes only the last round trip. It always makes that one, since a kept answer could say "frozen" of a key that has been thawed since.

A gateway cannot tell a bearer's repeat from a new freeze, which no thaw under way may end. So after a late freeze it has the next mark certified, which nobody has seen, and the repeat stores that.

Three calls have no such deadline. A page of keys [would never arrive](late-refusals-about-keys.md) on a thin link, and a kept page could miss a newer key. Making keys takes as long as their number demands. A status may wait for two polls of 0.8 s, and is most needed when parties are silent.

**Cost.** A change that takes over 950 ms needs a repeat. A bearer's late freeze leaves a second event in the audit, even if no repeat comes. An owner that is revoked in those ten seconds can still finish that one freeze.

**Test.** `TestWithSlowPartiesEachCallEndsInASecondAndARepeatSucceeds` and `TestNoThawOfALateFreezeEndsItsRepeat` in `internal/node/apiserver`, and `TestWithThePartiesOfFourCellsPausedACallIsRefusedWithinASecond` in `internal/coordinator/freezing`.

**Since replaced.** A call about freezes now [waits for its answer](../waiting-for-freezes.md), and the first two of those tests went with its repeat. Silent parties still give `retry` within a second.

State: fixed
