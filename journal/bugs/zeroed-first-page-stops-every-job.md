# A zeroed first page of a partition stopped every job, until a restore

**Found by** a model tester, on real processes, just after [the fix for zeroed pages](zeroed-page-signs-jobs-again.md).

**Cause.** That page has the partition's row with the identity, which shows that a restore has loaded it.

**Fix.** A partition that has other rows, and no other store's identity, counts as loaded. `jobs migrate` gives an empty one its row again, and its missing marks then show any loss.

**Test.** `TestAZeroedPageThatHadAPartitionsIdentityStopsNoStoreForGood` in `test/interop`.

**Left.** A zeroed page that has a writer's mark is a loss, and stops jobs until `accept-loss`. Its own jobs are refused even then. One that had an earlier mark can have PostgreSQL fail every transaction until `REINDEX`, which the gateway says.

State: fixed
