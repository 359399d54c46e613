# Jobs that a cell's failure caught got `retry` for two seconds, though their gateway had left it

**Found by** a model tester.

New jobs were signed 0.13 s after the failure. The twenty that were under way got `retry` 18 times, and took 2.0 s more.

**Cause.** A job kept its ID until that was two seconds old, whatever the gateway knew of its cell.

**Fix.** The router says how long a cell has been unable to sign. A job leaves such a cell at once if another can, so the call that the failure catches now ends with the signature. The tester's script took that for a failure to catch the jobs, and [was adapted](../cases/jobs-wait-for-cell-that-is-known-dead.patch). A cell that is only busy still gets its two seconds, or two overloaded cells would pass jobs to and fro.

A cancel outwaits an outage of two seconds by the same clock. That replaces the gateway's own record of outages, and [the cancel that it kept repeating](old-outage-withdraws-job.md).

**Cost.** A job that has left a cell so can later be `withdrawn`, but not `never_signed`.

**Tests.** `TestAJobLeavesADeadCellAtOnceAndABusyOneLater` in `internal/node/jobs`, and `TestAnOutageCountsFromWhenItsCellLastCouldSign` in `internal/coordinator/router`.

State: fixed
