# A cancel of a removed cell's ID gave an outcome, and the ID was then signed

**Found by** a model tester (the core).

**How it showed.** A coordinator was restarted just after a cell's removal. A cancel there said `outcome_unknown`, and another coordinator then signed the ID for the first time.

**Cause.** The restarted one could not reach the cell, and the others serve it for 15 minutes.

| Option | Verdict |
|---|---|
| For its own first 15 minutes, a coordinator answers such a cancel with `retry` | Built, and removed. It was a guess too: a coordinator that gets the revision late still signs after that. It also held up every such cancel after every restart, while a request to sign got `outcome_unknown` at once. |
| Never give such a cancel an outcome | No job of a removed cell could be cancelled. |
| Coordinators stop signing in a cell as soon as it is removed | The calls under way at a removal would fail, and a coordinator that lacks the revision would still sign. |
| The signed removal is the proof | Kept |

**Why there is no fix.** Only the cell's own seats can stop an ID, and a coordinator that starts after the removal does not know where they are. A cell that is cut off from its removal goes on signing whatever that coordinator says. So a removed cell that still runs can contradict `outcome_unknown`, as the [threat model](../docs/threat-model.md#what-is-not) says. The caller has been told to treat the ID as signed, and it never gets two signatures.

State: no fix
