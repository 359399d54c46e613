# One stall made `/readyz` say "too slow" for a second, while calls were in time

**Found by** [the independent checker](../runs/promise-runs.md), whose `ready-true` broke in 1 of about 750 probes at the peak, and by a model tester.

**How it showed.** On starved cores 10 of 362 probes failed, some in a second in which no call was late. We first filed that as no bug. In the simulator, one stall of 130 ms makes a coordinator say so for a second.

**Cause.** A coordinator is behind once it has seemed so for 100 ms. Just after a stall every link looks late, and the stall itself counted as the 100 ms. So one look was enough.

**Fix.** No more than a heartbeat counts between two looks.

**Cost.** A coordinator that stalls again and again says so a few looks later. One that expects its callers to wait 200 ms, while others are 75 ms quicker, still gives 503 before its calls are late, as [the manual](../../docs/operate/routine.md#the-admin-listener) says. `ready-true` counts that as untrue, and has not been run again.

**Test.** `TestOneStallMakesNoCoordinatorSayThatItIsBehind` in `internal/testing/sim`.

State: fixed
