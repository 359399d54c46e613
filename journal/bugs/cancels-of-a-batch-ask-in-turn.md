# A batch that finished others' cancels asked the parties about each in turn

**Found by** a model, by reading. It was not shown on real processes.

**Cause.** Before it stores `never_signed`, a call to sign asks whether a policy names an approver. `batch.writers` asked once for each job, so with 100 ms to the parties, forty jobs took four seconds and all got `retry`.

**Fix.** One question has all their keys. It still outlasts the call, as a round's writes do, or a job whose every step is slow would never end.

**Test.** `TestJobsThatFinishOthersCancelsShareOneQuestion` in `internal/node/jobs`.

State: fixed
