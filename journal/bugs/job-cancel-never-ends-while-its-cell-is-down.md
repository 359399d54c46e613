# A job's cancel gets `retry` for as long as its ID's cell is down, though another cell is up

**Found by** a model tester.

**Steps.** Run two cells. Cell 1 loses power with twenty jobs under way. With all of cell 0 up, sign ten of them and cancel ten, at both gateways, for 40 s.

**Result.** 10 of 10 were signed, and 0 of 10 cancels ended: "retry: too few parties are reachable". The first cancel has closed each job, so signing is no way out. A worker that must cancel before it rebuilds waits until the cell returns or is removed.

**Cause.** `stranded` gives up on another cell only for `job.ToSign` (internal/node/jobs/batch.go).

**Test.** `job-cancel-never-ends-while-its-cell-is-down.mjs`, for `test/open/run`.

State: open
