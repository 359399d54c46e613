# Three parties that returned set off a rush of refill, which made calls late

**Found by** [runs in which three machines returned](../failover.md#when-three-machines-come-back).

**Cause.** Coordinators hopped between the new lanes, and each was then refilled outside the budget.

**Fix.** Coordinators stay on a stocked lane while the young ones fill. That dates from bf42ae6, and is in 0.4.0.

**Test.** `TestAReturnStartsNoRushOfRefill` in `internal/testing/sim`.

**What was not shown to be fixed.** When four or more parties restart, no stocked lane is left, so that fix does not apply. The independent checker saw refusals come after more than a second when so many started on full cores, and in another run 1,066 calls waited that long after all seven restarted on old disks. Neither was traced. [A coordinator that stayed on one thread](busy-machine-one-thread.md) would explain them, and so would [a deadline that began too late](deadline-began-after-the-wait.md). Both are fixed.

We have only failed to see them again:

- In one run of `workloads/safety/all-rolled-back.json` at the peak, on one 32-core machine, all seven restarted on old disks twice. No answer took over a second, and the p99 was under 250 ms again within three seconds. Small machines, where they had shown, were not measured again.
- `TestSigningIsSoonInTimeAfterAllSevenRestart` in the simulator passes, but has never been seen to fail.

State: fixed
