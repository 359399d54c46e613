# A slow job store refuses every job, while the log is silent and `doctor` says ok

**Found by** a model tester.

**Steps.** Delay PostgreSQL's reply to each transaction by 1.5 s, as a failing disk or a lagging standby would. Send jobs for 15 s. Read the gateway's log, and run `doctor`.

**Result.** 13 of 13 calls got `retry`. The log has no line on the store. `doctor` exits 0 with "ok jobs the store is the one that jobs.id names, and keeps its commits".

**Cause.** A caller gives up after 950 ms, but only a transaction that fails, or takes 5 s, is logged (internal/node/jobs/store/store.go). `Check` has the same 5 s (store.go). Callers' timeouts and `ErrBusy` never reach `note`.

**Test.** `slow-job-store-is-not-reported.mjs`, for `test/open/run`.

State: open
