# A listing of jobs could wait five seconds for a frozen database

**Found by** a model's review, and shown by a model tester on real processes.

**Cause.** `Store.List` took no context. Listings also passed the limit of four connections.

**Fix.** It returns when its call ends. Two run at once, and the pool itself keeps to four.

**Test.** `TestAListingEndsWithItsCallAndLeavesConnectionsForJobs` in `test/interop`.

**Cost.** None.

State: fixed
