# With too few parties, a listing was refused only after 5 s, and a batch by label after 1.8 s

**Found by** a model tester (overload).

**How it showed.** With four parties frozen, signing by key got `retry` in 140 ms, a listing in 5 s, and a batch with two new labels in 1.8 s.

**Cause.** A listing waited out its whole timeout, even after the links had closed. A call by label had no deadline of its own, so the waits for all its labels, for each alone and for the signature added up.

**Fix.** A listing goes on past 0.9 s only while enough parties send heartbeats, and every question is reviewed when a link closes. A flat second was turned down, since a large page on a thin link would then never arrive.

A call by label counts from its arrival. It waits 250 ms for its labels, and then signs what it can. The other requests get their refusals by 950 ms. A key that is found in between is kept, and its request gets `retry`. That holds for lookups, cancels and Transit too.

**The cost.** A gateway that is over 250 ms from the parties answers the first use of each label with `retry`.

**Test.** `TestAListingIsRefusedWithinASecond` in `internal/testing/sim`, and `TestALateLabelHoldsUpNoOtherRequestAndServesTheNextTry` in `internal/node/apiserver`.

State: fixed
