# The audit dated a signature inside a freeze that had held

**Found by** a model tester, on real processes.

A job was denied during a freeze, and signed after the thaw. Its row had the time of the refusal.

**Cause.** A row took its time from the earliest attempt, and all else from the best.

**Fix.** Each attempt has its own time. A row is the first attempt within the span that got furthest.

**Cost.** None.

**Test.** `TestARowHasTheTimeOfTheAttemptThatSigned` in `internal/ops/audit`.

State: fixed
