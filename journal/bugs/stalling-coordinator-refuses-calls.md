# A coordinator takes its own stalls for overload, and refuses calls

**Found by** a model tester.

**Steps.** One far coordinator takes 10,000 calls a second, using one of eight cores. Freeze it for 100 ms in every 250, for ten seconds.

**Result.** 22 to 26% get "the cluster is overloaded", with three cores idle. It recovers once the freezes end. Losing the same 40% in 20 ms slices, it refuses none.

**Cause.** A batch's time includes the coordinator's own stall (`internal/coordinator/flight/flights.go`). A half-full window then shrinks even if no party reports a queue (`internal/coordinator/window/window.go`). That cannot shorten a stall, so it stays small. With logging added, it fell from 2,774 to about 1,150, while the parties' queues stayed under 10 ms.

**Test.** `stalling-coordinator-refuses-calls.mjs`, for `test/open/run`.

State: open
