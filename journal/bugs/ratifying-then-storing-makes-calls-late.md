# With a coordinator's neighbour down, ratifying and then storing made its SDK calls late

**Found by** the harness, at the peak in three sites.

While three machines were down, 3% of the Go SDK's calls were late, for as long as that lasted. The fix for [cloned callers](cloned-caller-signs-twice.md) caused it.

**Cause.** At the far site a call took 70 ms of trips to be signed, 70 to be ratified, and then 50 to reach a second disk.

**Fix.** A far member that is to store a signature gets its sum ahead, and the other members tell it directly that they have ratified. [The journal](../ratifying.md#storing-ahead) has the options and the runs.

**Cost.** Where one of a coordinator's two nearest members is over 8 ms away, each batch takes five more small messages for that member, and its sums cross twice.

**Test.** `TestStoringTakesNoTripAfterRatifying` in `internal/testing/sim`. `TestNoMemberStoresAheadWhatAnotherHasNotRatified` and `TestNothingIsStoredAheadOfItsCanvass` guard the one signature.

State: fixed
