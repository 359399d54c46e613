# A cancel of a removed cell's ID gave an outcome, and the ID was then signed

**Found by** a model tester (the core).

**How it showed.** A coordinator was restarted just after a cell's removal. A cancel there said `outcome_unknown`, and another coordinator then signed the ID for the first time.

**Cause.** The restarted one could not reach the cell, and the others serve it for 15 minutes.

| Option | Verdict |
|---|---|
| For its own first 15 minutes, a coordinator answers such a cancel with a plain `retry` | The first fix. A job could not be cancelled for that long after any restart. |
| The signed removal is proof enough | Built, and undone within the hour. A model tester followed the manual, and had 20 of 20 IDs signed after their cancel's outcome. |
| Never give such a cancel an outcome | A caller that does not read `in_doubt` would wait for ever. |
| Coordinators stop signing in a cell as soon as it is removed | The calls under way at a removal would fail, and a coordinator that lacks the revision would still sign. |
| **For those 15 minutes the cancel is [in doubt](../only-proofs-are-final.md)** | Kept. The outcome rests on the signed removal, the timer can only withhold it, and a job ends meanwhile. |

**What has no fix.** Only the cell's own seats can stop an ID, and a coordinator that starts after the removal does not know where they are. So a removed cell that runs on, with a coordinator that lacks the revision, can contradict `outcome_unknown`. The [threat model](../../docs/guarantees.md#what-is-not) says so.

**Test.** `TestACoordinatorThatLacksANewCellGivesNoFinalAnswerForItsIDs` in test/e2e.

State: fixed
