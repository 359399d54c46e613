# The only cell that had the keys on disk could be removed

**Found by** a model tester, on real processes. A new cell with read-only `keys/` volumes showed every key, and `manifest sign` let the old one go. After a restart, no party had a key.

**Cause.** A party signed that it had every key once it had copied them, if only to its RAM.

**Fix.** It does not while keys or freezes wait for its disk. That word now rests on the same list of gaps as the other guards.

**Cost.** While keys are being made, the command may have to ask again.

**Test.** `TestEveryGuardNamesEveryGapUntilItIsMended` in `internal/testing/sim`.

State: fixed
