# A gateway whose home cell is cut off from the other cells never signs with a new key

**Found by** a model tester.

**Steps.** Three cells. Drop the traffic between cell 2's parties and their twins. Coordinators reach all 21 parties. Make a key (it needs only cells 0 and 1). Sign with it at the gateway whose home is cell 2, with new IDs and with one job.

**Result.** For all 40 s, every call got a bare `retry`, "a party is catching up on keys", with no `in_doubt`, from the very gateway that had just returned the key. Old keys sign there, and `/readyz` is 200. Coordinator 1 signs with the new key at once. An ID with cell 2's stamp goes to cell 2 from any coordinator, so a caller that keeps its ID, as it must, is stuck until the cut heals.

**Cause.** `Usable` (internal/keys/catchup/assess.go) needs only three peers, so the cell stays ready with no twin in reach. `view.serving` (coordinator/router/cells.go) goes on giving its stamps. `errCatchingUp` (call/refusals.go) is never doubt, and `stranded` (node/jobs/batch.go) replaces a job's ID only if it is of another cell than the current stamp.

**Test.** `cut-off-third-cell-never-signs-new-key.mjs`, for `test/open/run`.

State: open
