# Freezes that other parties certify take a smaller party past its memory

**Found by** a model tester.

**Steps.** Give one party `memory = "64 MiB"`, which it accepts, and leave six at the default. Raise an owner's limit with `policy limit --freezes 1000000`. Freeze a million paths.

**Result.** Every call succeeded. The party took 107 MiB, and 99 MiB after a restart, with no alarm. The same calls as thaws left it at 48 MiB. Under a cgroup of that size, it presumably could not start.

**Cause.** Only certifying checks `cfg.Memory` (internal/party/freezes/steps.go), and any four parties certify. `take` (intake.go) and `Open` apply every valid record, without bound. So the bound is the fourth largest party's, and a party whose `memory` is lowered later has none.

**Test.** `freezes-pass-a-partys-memory.mjs`, for `test/open/run`.

State: open
