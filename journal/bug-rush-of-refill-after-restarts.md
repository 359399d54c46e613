# Calls were late, and refusals too, while restarted parties made their nonces again

**Found by** [runs in which three machines returned](failover.md#when-three-machines-come-back), and by the independent checker, which saw refusals come after more than a second when four or more parties started on full cores. In another run, 1,066 calls waited that long after all seven restarted on old disks.

**Cause.** After a return, coordinators hopped between new lanes, and each was then refilled outside the budget. The cause of the late refusals was not established. [A coordinator that stayed on one thread](bug-busy-machine-one-thread.md) on a busy machine would explain them.

**Fix.** Coordinators stay on a stocked lane while the young ones fill, and that coordinator now widens. Nothing more was changed for this bug.

**What was measured.** In one run of `workloads/safety/all-rolled-back.json` at the peak, on one 32-core machine, all seven restarted on old disks twice. No answer took over a second, and the p99 was under 250 ms again within three seconds. Small machines were not measured again.

**Tests.** `TestAReturnStartsNoRushOfRefill` and `TestSigningIsSoonInTimeAfterAllSevenRestart` in `internal/testing/sim`. The second was added later, and has never been seen to fail.

State: fixed
