# A cell's outage that had long ended made a later cancel `withdrawn`

**Found by** a model, reading the code.

One `retry` from that cell, an hour later, made the cancel give up at once. It would have been `never_signed`.

**Cause.** A gateway forgot that a cell was down only when a job next reached it. To let that lapse would keep a slow caller's cancel from ever ending.

**Fix.** The gateway repeats one cancel that found the cell down, until that answers.

**Cost.** One call every two seconds for each such cell and client.

**Since then** [the router times each outage](jobs-wait-for-cell-that-is-known-dead.md), and nothing is repeated.

**Test.** `TestAnOutageThatHasEndedCostsNoLaterCancelItsProof` in `internal/node/jobs`.

State: fixed
