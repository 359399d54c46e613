# A call about freezes waits for its answer

**Stands.** The code is in `internal/coordinator/freezing` and `client/freeze.go`.

## The problem

A freeze takes three round trips, and two of them sync a disk. To [answer every call within a second](bugs/freeze-refused-after-over-a-second.md), 0.7.0 refused a slow one, let it go on, and kept a spare certificate for its repeat. That caused four more bugs, and did not help once a single trip took over 900 ms: [its answers were dropped](bugs/large-freeze-never-ends-on-slow-parties.md), and the repeat added to the load.

## Options

| Option | Verdict |
|---|---|
| Keep the repeat, and lengthen each trip | Not built. It keeps marks that are 11 s ahead of the clock, and work that outlives its caller. |
| Decode and hash the targets outside the party's step | Not built. The starved parties lacked cores, and a job needs as many. |
| Wait while a party that is alive owes an answer that could matter, for 8 s in all | Chosen. |

The one-second promise is about too few parties, and heartbeats show those after 0.6 s. A poll also ends then if four parties have refused alike, or too few are left to agree, so one stuck party delays no refusal. A step that any cell can take gives each an equal part of the time that is left, so a cell with stalled disks does not keep a freeze from the others.

A longer limit only moves the cliff. So the SDK begins with one batch, and then keeps as many under way as should end in 4 s, by the longest try of the last. We first timed the whole batch. But with a cell down every batch lasts its whole timeout, and the freeze would have reached the other cells four times more slowly.

## Figures

`TestAFreezeOutlastsASuccession` begins by freezing 9,002 targets. Its nodes had the race detector, and the test is unchanged.

| Cores | 0.7.0 | Now |
|---|---|---|
| One | Failed at that freeze | It took 6.7 s |
| Three, beside 12 busy loops | Failed there twice of twice | It took 7 to 31 s, and the test passed four times of four |

## What went

`handlers/headway.go`, the spare certificates, the SDK's repeat at one coordinator, and the late turns. So did the tests of the repeat: `TestWithSlowPartiesEachCallEndsInASecondAndARepeatSucceeds`, `TestNoThawOfALateFreezeEndsItsRepeat` and `TestARepeatOutranksTriesAtOtherGatewaysAndNoneOutlivesTheThaw`. `TestWithThePartiesOfFourCellsPausedACallIsRefusedWithinASecond` keeps its second for silent parties, and now wants slow ones to get the call's whole 8 s, where it wanted 0.9 s.

## Cost

Parties that send heartbeats and do not answer hold a call for 8 s. The first batch of a large call goes alone.
