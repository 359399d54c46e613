# A cell waits for a twin that has been removed, and denies its own operators' grants

**Found by** a model tester, on real processes. It came with [the fix for a cell with no twin to ask](returning-cell-has-no-twin-to-ask.md).

A successor's cell misses two versions of the old policies, and its only twin is then removed. A key that the old epoch had disabled, and the successor enabled, gets `denied` until the old epoch retires. `status` gives no hint.

**Cause.** Only a twin's word ends the wait.

**Left to try.** Ending it at the removal would let a revoked key sign. So name the cause in `status` and the refusal, and let a new version of the operator's own policy end it.

**Test**, expected to fail: `test/open/testdata/campaign/removed-twin-leaves-grants-denied.mjs`.

State: open
