# One client's flood on many streams takes a small coordinator past its `memory`

**Found by** a model tester, at 0.8.0: 1,800 streams took a coordinator of 192 MiB, on one core, to between 235 and 363.

**Cause.** Five things were in memory and on no account (rule 33). Heap profiles near the peak showed each in turn. The last column is the peak of each run once that row too was mended, in MiB; before, it was 238, 327 and 352.

| What | Size | Fix | Peaks |
|---|---|---|---|
| Input of a stream that had been refused, until its handler got a core and its status had gone | 86 MB | The meter drops it from the refusal on, and that of a call which was never admitted | 175 to 196 |
| Calls were made in one array for each batch, and requests in one for each step, so the last to end kept all | 72 and 11 MB | Each is made by itself | 157 to 208 |
| What evicted streams held already, if the client opens others at once | 95 MB | No stream is evicted while half the room for input is held by such | |
| Calls that the coordinator still had when their stream had gone | 48 MB | They stay on the account until they are answered | |
| Batches of answers that were not yet written | 22 MB | They stay on it until they are | 152 to 155 |

The first attempt had mended a sixth: a call that is turned away keeps 16 bytes in place of a whole answer.

**A wrong guess.** After the first two rows, we halved the accounts of a small coordinator. The case then peaked at 156 MiB five times, and seemed mended. A client that opened a new stream for each that ended took it to 275. With the last three rows, that client stays under 156 with the accounts at their old size, and the coordinator signs as soon as the flood ends.

**Cost.** Two allocations more for each call. The runs read the process's memory; none was under a cgroup's limit.

**Test.** `TestGRPCIsNotGivenInputForACallThatHasEnded`, `TestAnUnansweredCallKeepsNoOtherOfItsBatch`, `TestStreamsThatAreEvictedAndHaveYetToEndHoldABoundedAmount`, `TestCallsStayOnTheAccountOfAStreamThatHasGone` and `TestUnreadAnswersOfStreamsStayOnTheirCallersAccount`, under `internal/node/apiserver`. None reads the memory of a process, so the first case is [kept](../cases/stream-flood-passes-memory.mjs).

State: fixed
