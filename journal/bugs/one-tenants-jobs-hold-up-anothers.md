# One tenant's bulk of jobs makes another tenant's jobs late or refused, for as long as it lasts

**Found by** a model tester.

**Steps.** Two tenants, each with its own client and namespace, share a gateway with a file store. One keeps 32 batches of 1,000 jobs under way, and waits a second after any `retry`. From 2 s later, the other sends 20 jobs and 20 requests with IDs a second, for 10 s.

**Result.** 160 of its 200 jobs missed 250 ms, 22 of them refused, with a median of 508 ms. None of its 200 IDs missed (median 19 ms), so cores were not the cause. That run was in RAM. On the shared disk, 168 and 188 missed, and 38 and 127 were refused. Twelve batches at once made 157 of 160 late. With a local PostgreSQL the parties ran short first on four cores, and this did not show.

**Cause.** All namespaces wait in the same first-come lines (internal/node/jobs/gather/gather.go, `take`). The limit for each is 16,384 rows, sized as "a quarter of a second's writes at the peak" (store/store.go), which is far longer for a file. `Patience` turns the bulk away only once the line is 300 ms old, already past the promise, and the bulk's second writes go ahead of everyone's new jobs.

**Test.** `one-tenants-jobs-hold-up-anothers.mjs`, for `test/open/run`.

State: open
