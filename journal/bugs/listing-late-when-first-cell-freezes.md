# When the first of two cells fell silent, a listing of keys was refused only after 1.4 s

**Found by** a model tester, on real processes.

**Cause.** The question left the silent cell after half a second, and the next cell got its full time anew.

**Fix.** Every second asking has one deadline, which counts from the call's start.

**Test.** `TestAQuestionThatLeavesACellIsStillRefusedWithinASecond` in `internal/coordinator/router`.

State: fixed
