# After one flipped bit in a 0.6.0 file, `jobs accept-loss` silently drops a quarter of its intact jobs, or can never run

**Found by** a model tester.

**Steps.** With 4d75b8c5, sign 5,000 jobs into a file. Flip one bit in a child pointer of its root page. Upgrade, run `jobs accept-loss`, and send the jobs again. `HEADER=1` flips a bit of the root page's own number instead.

**Result.** The command exits with 0, prints nothing, and replaces the only file. 1,250 jobs then get a second signature. With `HEADER=1`, every job says to run `accept-loss`, and that says "the database is empty, or is not the one that jobs.id names". The only way on is a new, empty store.

**Cause.** The lenient `readLegacy` (internal/node/jobs/store/legacy.go) still follows only the tree, so a bad pointer or inner page drops all below it. It sees that pages are unmet, and tolerates that. `salvage` scans every page of the new format.

**Test.** `accept-loss-drops-intact-old-jobs.mjs`, for `test/open/run`.

State: open
