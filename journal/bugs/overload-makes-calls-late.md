# A heavy overload makes some calls late

**Found by** the harness, in `workloads/sites/threefold.json`. Its bars are 90% of the parties' capacity in time, and an answer to every attempt within 250 ms.

**Cause.** Seven parties share two cores there, so every hop waits for the kernel, and no party reports that as a queue. The late calls come in the ramp, where a load that nearly fits is given the long aim, and in the tail of a flood's queue.

**Tried.** [The window](../one-controller.md) kept 12 to 24%, and [one limit](../one-limit.md) keeps most of the capacity. Credits from the parties were not built.

**Test**, expected to fail: `test/open/testdata/campaign/overload-makes-calls-late.mjs`.

State: open
