# A restarted coordinator handed out stamps of a successor that had no keys

**Found by** a model tester, on real processes.

**Cause.** A stamp was handed out while four of its seats were in reach, ready or not. For 2 s after a start, the router gives the newest epoch's.

**Fix.** Four of its seats must be ready, or only lack room (rule 45). We first had the router ask whether the cell could sign. But then a caller would get no stamp from a full cell, and so never the refusal that says why.

**Test.** `TestNoStampIsGivenWhileFewerThanFourPartiesAreReady` in `internal/testing/sim`.

State: fixed
