# With one party's exports missing, `audit find` vouched for too late a time

**Found by** a model tester, on real processes.

On 2-of-3, it missed a signature four seconds before the time that it printed.

**Cause.** It took the second earliest end, and did not count the absent party as the earliest.

**Fix.** It counts.

**Cost.** None.

**Test.** `TestWithOnePartyAbsentTheExportsEndWithTheNextEarliest` in `internal/ops/audit`.

State: fixed
