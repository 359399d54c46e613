# Many coordinators on few cores signed next to nothing

**Found by** [the project's own runs](../many-coordinators.md).

**How it showed.** Thirty coordinators and their cell on two cores signed 0 or 1 of 5,000 requests a second, for as long as the load lasted.

**Cause.** A window counted requests, and was never under 32. A quiet coordinator's batches have two or three, and each costs the parties about as much as one of 32. So thirty windows at their smallest still let hundreds of batches wait, and all ended too late. A party's refusal of a batch also freed its room at once, and the next was sent while the other members worked on the last.

**Fix.** A batch weighs at least 32, so the smallest window has one batch in flight, with all the calls that have come since the last. For half a second after a party has refused a batch, no new call is sent while even the quickest lane says that it is far behind.

In the simulator the first part alone still collapsed with the slowest parties. Refusing further attempts while the window is full gained nothing, and was left out.

**Cost.** A coordinator beside its parties has at most 16 small batches in flight until its window has grown. The first one to four seconds of such an overload still sign little, since windows start large. A hundred coordinators have not been run again.

**Test.** `TestSmallBatchesDoNotSwampStarvedParties` in `internal/testing/sim`.

State: fixed
