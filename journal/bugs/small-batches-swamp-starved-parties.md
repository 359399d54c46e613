# Many coordinators on few cores signed next to nothing

**Found by** [the project's own runs](../many-coordinators.md).

**How it showed.** Thirty coordinators and their cell on two cores signed from none to 322 of 5,000 requests a second, for as long as the load lasted.

**Cause.** A window counted requests, and was never under 32. A quiet coordinator's batches have two or three, and each costs the parties about as much as one of 32. So thirty windows at their smallest still let hundreds of batches wait, and all ended too late. A party's refusal of a batch also freed its room at once, and the next was sent while the other members worked on the last.

**Fix.** A batch weighs at least 32, so the smallest window has one batch in flight, with all the calls that have come since the last. For half a second after a party has refused a batch, no new call is sent while even the quickest lane says that it is far behind.

In the simulator the first part alone still collapsed with the slowest parties. Refusing further attempts while the window is full gained nothing, and was left out.

A batch that no call waits for any longer does not keep the next out, since it may have been lost.

| Three runs of 10 s, in turns | Before | After |
|---|---|---|
| Signatures a second | 37, 322, 96 | 646, 1,366, 875 |
| Within 250 ms | 0 to 0.2% | 0.5 to 1.7% |
| Answers after a second | 2, 4, 1 | 0, 2, 0 |

The host withheld at most 0.2 s of CPU in a run, and the harness, on cores of its own, sent at most 9 ms late. **So such a cell is still of little use.** Its coordinators take two thirds of the CPU, much of it to refuse calls.

**Cost.** A coordinator beside its parties has at most 16 small batches in flight until its window has grown. The first one to four seconds of such an overload still sign little, since windows start large. A hundred coordinators have not been run again.

**Test.** `TestSmallBatchesDoNotSwampStarvedParties` in `internal/testing/sim`.

State: fixed
