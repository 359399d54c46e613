# A withdrawn import let a handover end without a lost key

**Found by** a model tester.

**How it showed.** After a rollback of every party, `succession run` ended, and the lost label got a second key.

**Cause.** It compared all the runs that are not void with [the coordinator's note](rollback-of-all-goes-unseen.md). A withdrawn import stays unconfirmed for good, so it made up the count.

**Fix.** Such a run does not count.

**Cost.** None.

**Test.** `TestAWithdrawnImportMakesUpForNoLostKeyInAHandover` in internal/keys.

State: fixed
