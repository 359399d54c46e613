# `jobs list --format csv` spoilt one signature in 64

**Found by** a model tester, on real processes.

One whose base 64 began with `+` got a leading `'`.

**Cause.** The guard against formulas took it for text.

**Fix.** Bytes are no longer text in a table.

**Cost.** None.

**Test.** `TestCSVDefusesTextAndLeavesBytesWhole` in `internal/ops/audit/rows`.

State: fixed
