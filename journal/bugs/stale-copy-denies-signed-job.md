# A stale copy of the store said that a signed job "has no signature"

**Found by** a model's review, and shown by a model tester on real processes. A lookup at a copy said `denied` and `unfinished`, just after the job had been signed and its key frozen.

**Cause.** Batches, lookups and listings each decided which answers to settle. A lookup decided by one answer, and returned another. `unfinished` with `retry` was never settled.

**Fix.** `Gateway.settle` returns the one function through which every answer from the store passes. Only a plain `retry` does not wait.

**Test.** `TestAStaleCopyDoesNotSayThatASignedJobIsUnfinished` in `internal/node/jobs`.

**Cost.** See [the design](../job-outcomes.md).

State: fixed
