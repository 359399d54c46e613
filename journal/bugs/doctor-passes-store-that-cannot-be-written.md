# `doctor` says ok for a job store that takes no write

**Found by** a model tester.

**Steps.** Grant the gateway's user only `SELECT`. Sign a job, and run `doctor`.

**Result.** Every job gets `retry`. `doctor` exits 0: "ok jobs the store is the one that jobs.id names, and keeps its commits". It says the same with `default_transaction_read_only = on`, and for a file store on a full disk, where 10,000 of 10,000 new jobs were refused.

Also, with exactly the three documented rights, the manual's `jobs prune --config gateway.toml` fails with "permission denied". No page says that it needs `DELETE`.

**Cause.** `Check` only reads (internal/node/jobs/store/store.go).

**Test.** `doctor-passes-store-that-cannot-be-written.mjs`, for `test/open/run`.

State: open
