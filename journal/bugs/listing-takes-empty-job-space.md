# A listing of jobs took an empty `job_space`

**Found by** a model tester, on real processes.

**Cause.** Only a JSON body had the check.

**Fix.** It is in `valueOf`, which URLs use too.

**Test.** `TestAMistakenListingIsRefusedByName` in `internal/node/apiserver`.

**Cost.** None.

State: fixed
