# `audit find --until` failed for good with an old epoch's exports

**Found by** a model tester, as a lead.

Even with `--without-cell`, it called the milliseconds between the old parties' last exports `uncovered`.

**Cause.** Every export of an ended cell had to reach the latest of them.

**Fix.** They must reach the last claim that any of them shows, or with `--events`, the last record.

**Cost.** None.

**Test.** `TestAnEndedCellsExportsNeedReachOnlyItsLastSignature` in `internal/ops/audit`.

State: fixed
