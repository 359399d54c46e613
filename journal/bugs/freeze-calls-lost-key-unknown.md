# A freeze called a key unknown that the coordinator knew to be lost

**Found by** a model tester.

**How it showed.** After a rollback of all seven, `/v1/freeze` and `/v1/frozen` gave `unknown_key`. The key then came back, and signed.

**Cause.** Calls about freezes did not ask [the coordinator's note](rollback-of-all-goes-unseen.md).

**Fix.** They get `retry`, as other calls do.

**Cost.** None.

**Test.** `TestARestartedCoordinatorNoticesThatEveryPartyHasLostAKey` in test/e2e.

State: fixed
