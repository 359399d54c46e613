# The harness's sessions multiplied an overload

**Found by** a model, tracing `workloads/sites/overload.json`.

**How it showed.** After the overload no call was in time, and the harness sent up to 33 s late. In a smaller copy, with the nodes on two cores, 490,000 requests became 2.9 million attempts, and nothing was signed for seven seconds.

**Cause.** A session leaves a coordinator that is silent for 100 ms, and sends its open calls again. Swamped coordinators are silent too, so calls went from one to the next without bound.

**Fix.** Moves are paid for, as the SDK's are. Up to 30,000 may be owed, each new request pays off a tenth of one, and one that gets its signature is free. The same copy then made 563,000 attempts, and signed in every second.

**Cost.** None for a failover. Sessions still leave swamped coordinators, and may gather at one.

**Test.** `TestSwampedCoordinatorsGetLittleMoreThanTheWorkload` in `internal/testing/harness/load`.

State: fixed
