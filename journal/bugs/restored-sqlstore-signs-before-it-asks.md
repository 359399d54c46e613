# A restored `sqlstore` has a `never_signed` job signed before it notices

**Found by** a model tester, on real processes.

A job is cancelled, the snapshot from before is started, and a new process sends the job. `SignJob` refuses, but a lookup of its request ID gives a signature.

**Cause.** `Swap` asks the parties only for a state that has ended.

**Fix.** Every state is witnessed, so a request ID is too, before it is sent.

| Rival | Why it lost |
|---|---|
| Poll before the first swap, and when the last poll is old | A busy worker that meets a stale copy would still send the job. |
| Poll at each swap, with no mark | It takes a second kind of round, and saves only a shared commit. A lost request ID would go unnoticed. |

**Cost.** A job takes one more commit and one more trip to the parties, which concurrent jobs share. This was counted, and not timed.

**Test.** `TestARestoredSQLStoreSendsNoJobThatWasCancelled` in `test/interop`.

State: fixed
