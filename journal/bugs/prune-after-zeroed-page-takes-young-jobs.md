# After a zeroed page, a prune took young jobs

**Found by** a model tester, on real processes, just after [the fix for zeroed pages](zeroed-page-signs-jobs-again.md).

**Cause.** Vacuum gave the page to new jobs, while the index by time still had the lost ones' entries for those places. PostgreSQL does not check an index's condition against the row.

**Fix.** A prune states each condition again, in a form that no index serves, for jobs and for their twins.

**Test.** `TestAZeroedPageThatNewJobsHaveTakenMisleadsNoListingOrPrune` in `test/interop`.

State: fixed
