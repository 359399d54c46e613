# One flipped bit in a name makes the file store forget other jobs

**Found by** a model tester.

**Steps.** Finish 300 jobs. Flip one bit in the first character of a name, in the copy that bbolt keeps in a branch page. Send 20 new jobs, and then 50 of the old ones.

**Result.** With the second name tried, 2 of 50 got a new signature.

**Cause.** A branch page's names have no checksum, and `findRecord` checks only the leaves beside its search (internal/node/jobs/store/damage.go). A write to a sound leaf then commits (file.go), and bbolt's search for that leaf's entry in the branch is misled. It adds a second entry, and leaves the old one pointing at a freed page. Once that page is reused, a search can end between two sound entries, in order.

**Test.** `damaged-name-in-job-file-signs-again.mjs`, for `test/open/run`.

State: open
