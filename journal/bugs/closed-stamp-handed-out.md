# After a long cut, a coordinator handed out a stamp that had closed

**Found by** a model tester (request IDs).

For about 135 ms after its links returned, it offered the stamp from before the cut. All 50 workers that had been waiting took it, and got `outcome_unknown`.

Only the reach of a stamp's seats was checked, and never its age. A stamp is withdrawn at 28 s, two seconds before any party may close it. That test reads the clock, since a process that wakes from a pause is asked before its first step.

Test: `TestAStampThatMayHaveClosedIsNotHandedOut` in `internal/testing/sim`.

State: fixed
