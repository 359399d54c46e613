# The loss of one or two machines makes more calls late than that of three

**Found by** the simulator, while tracing a triple failure. No workload has this fault with callers at their sites.

**Cause.** Three late parties were an outage after 12 ms. One or two were waited for until 96 ms, however quiet their hosts.

**Fix.** [A silence is judged by the stalls before it.](../unlike-a-stall.md)

**Test.** `TestCallsStayInTimeWhenOneOrTwoMachinesLosePower` in `internal/testing/sim`.

State: fixed
