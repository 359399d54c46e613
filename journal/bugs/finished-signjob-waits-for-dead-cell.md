# A finished `SignJob` waited half of its deadline for a dead cell

**Found by** a model tester.

Each took 5.0 s of its 10, while a new job took under 50 ms. It now takes 1 to 2 ms.

**Cause.** It repeated its old request ID, which only that ID's cell serves.

**Fix.** [Its question](../may-this-client-sign.md) goes to any cell. One that is under way when its cell fails moves to the next, where it used to wait out its 900 ms.

**Cost.** None.

**Tests.** `TestJobsGetTheirAnswersFromAnyCell` in `test/access`, and `TestAQuestionLeavesACellThatFailsUnderIt` in `internal/coordinator/router`.

State: fixed
