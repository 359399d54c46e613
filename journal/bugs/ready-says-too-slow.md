# `/readyz` can say "too slow" while the coordinator's calls are in time

**Found by** [the independent checker](../runs/promise-runs.md), whose `ready-true` broke in 1 of about 750 probes at the peak, and by a model tester, who saw it last for 4.8 s. It still shows on starved cores: in three runs of a minute on four cores that were over 90% busy, 10 of 362 probes failed. Those that we read all said "too slow", some in a second in which no call was late.

**Why it is no bug.** The answer is a warning to a balancer, and is meant to come before calls are late. A coordinator gives it once it expects its callers to wait 200 ms, if others would be 75 ms quicker. It takes it back after a second under 150 ms. [The manual](../../docs/operations.md#the-admin-listener) says that a slower coordinator gives 503. It goes on signing meanwhile, and if all are slow, none says so.

**What was not shown.** The first two cases were not traced. The one of 4.8 s matches [a fault that was found later](one-cut-keeps-gateway-out.md). `ready-true` still counts such a probe as untrue.

**Test.** `TestOnlyACoordinatorThatIsSlowerThanOthersSaysThatItIsBehind` in `internal/testing/sim`.

State: no bug
