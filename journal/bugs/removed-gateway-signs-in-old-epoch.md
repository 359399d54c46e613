# A gateway that the successor had removed signed again in the old epoch

**Found by** a model tester (the operator's tools).

**How it showed.** It was removed between steps 5 and 7, and got `retry`. After a plain restart it signed 10 of 10 requests.

**Cause.** Old parties took nothing from a later epoch but its retirement, so they kept the card.

**Fix.** Coordinators show old parties the successor's revisions, and those honour its removals. See [the other direction](removed-coordinator-returns-in-successor.md).

**Test.** `TestOldPartiesShutOutACoordinatorThatTheSuccessorRemoves` in test/e2e.

State: fixed
