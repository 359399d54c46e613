# A call's deadline left out its wait for the coordinator's turn

**Found by** a model, tracing answers that took over a second on starved cores.

**How it showed.** Under a flood from 1,000 streams, a starved coordinator's steps fell over a second behind, and it went on reading calls.

**Cause.** The deadline began in the step that took a call up, and nothing bounded the wait for that step.

**Fix.** The deadline counts from when the call was read, and one that has no time left is refused in that step. While at least 512 calls wait, and some have for 250 ms, more are refused with no step. That spares a client that has at most half an even share of them.

**Cost.** A call that is caught by a stall of 450 ms gets `retry`, where it was signed late. In the flood on real processes this did not lower the number of late answers, since most of their time passes [before they are read](calls-outrun-reading.md).

**Test.** `TestACallsWaitForItsFirstStepCountsTowardItsSecond` in `internal/testing/sim`, and `TestCallsAreRefusedAtOnceWhileACrowdWaitsForTheCoordinatorsTurn` in `internal/node/apiserver`.

State: fixed
