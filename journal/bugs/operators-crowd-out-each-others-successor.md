# Of seven `succession policy` commands at once, one failed

**Found by** a model tester, as a lead.

It said that "other callers' successors are being checked".

**Cause.** A coordinator checks one successor at a time, and rests nine times as long. On a busy host, seven checks of the same text outlasted the command's two seconds.

**Fix.** It remembers the last text that passed.

**Cost.** One manifest in RAM.

**Test.** `TestASuccessorIsReadOnceForAllItsOperators` in `internal/node/apiserver/handlers`.

State: fixed
