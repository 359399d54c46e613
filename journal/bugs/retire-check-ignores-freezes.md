# `succession check` called a backup sound that had lost its freezes

**Found by** a model tester, on real processes. `backup verify` failed for the same backup.

**Cause.** `Operator.Verify` read no freezes. Only the `backup` commands added them.

**Fix.** `Verify`, `Restore` and `Compare` cover freezes, and every command loads its operator by `oncall.LoadOperator`.

**Cost.** None.

**Test.** `TestTheRetirementCheckMissesAFileOfFreezes` in `test/e2e`.

State: fixed
