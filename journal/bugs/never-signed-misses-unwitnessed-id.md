# A job can be `never_signed` though the parties have a signature that no caller was given

**Found by** a model's reading of [its own design](../job-outcomes.md).

A gateway stores a job's ID, and sends the spend beside the poll that would witness that commit. The spend gets through, the poll is lost with the gateway, and the store loses the commit. A cancel then finds no job.

**Cause.** Nothing orders the poll before the spend.

**Left to try.** A poll before the spend costs every job another trip. Carrying the mark inside the spend would cost none.

**Test.** `TestAJobWhoseOnlyCommitWasLostUnwitnessedIsNotCalledNeverSigned` in `internal/node/jobs`.

State: open
