# A cancel of a removed cell's ID gave an outcome, and the ID was then signed

**Found by** a model tester (the core).

**How it showed.** A coordinator was restarted just after a cell's removal. A cancel there said `outcome_unknown`, and another coordinator then signed the ID for the first time.

**Cause.** The restarted one could not reach the cell, and the others serve it for 15 minutes.

**Fix.** For its own first 15 minutes, a coordinator answers such a cancel with `retry`.

**Test.** `TestACoordinatorThatLacksANewCellGivesNoFinalAnswerForItsIDs` in test/e2e.

State: fixed
