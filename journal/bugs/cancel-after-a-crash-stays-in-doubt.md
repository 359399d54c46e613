# After a coordinator's crash, cancels stayed in doubt with seven parties up

**Found by** a model tester, on real processes: 7 to 31% of a killed coordinator's unanswered IDs.

**Cause.** The lane had released its shares, and no seat had a vote. The cancel then stopped new spends, so nothing could sign, and the shares ruled out `never_signed`.

**Fix.** The seats [close the name](../closing-names.md), and the answer is `outcome_unknown`. The same ends the doubt that restarts leave.

**Cost.** Such a cancel gives no signature. One that a dishonest coordinator is sent, or that a party lies about, can end as `outcome_unknown` in place of `never_signed`, where it was in doubt.

**Test.** `TestEveryIDOfACrashedCoordinatorEndsWithinTwoSeconds` in `internal/testing/sim`. The referee now demands a final answer of every cancel while seven parties are up, unless a coordinator that got shares still runs.

State: fixed
