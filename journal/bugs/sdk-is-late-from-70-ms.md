# With every party at a site of its own, the Go SDK missed 250 ms from round trips of 70 ms

**Found by** a model tester (the core).

At 80 ms every call was late, with a median of 293 ms. The manual put the limit at 110 ms.

**Cause.** [Ratifying and storing](ratifying-then-storing-makes-calls-late.md) took a trip each, and the manual's figure assumed that two parties are near the coordinator.

**Fix.** Storing now shares the trip that ratifies. In one run at 80 ms the median was 246 ms, and 4 of 195 calls were late. So that is [the limit](ratifying-makes-far-calls-late.md) for such sites, and the manual says so.

**Cost.** See that page.

**Test.** `TestStoringTakesNoTripAfterRatifying` in `internal/testing/sim`.

State: fixed
