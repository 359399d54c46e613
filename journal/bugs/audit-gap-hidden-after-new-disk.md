# After a party's disk was replaced, the audit missed holes in its exports

**Found by** a model tester (the audit).

`audit print` left out 30 signatures and exited 0, and `audit verify` reported no gap.

**Cause.** Both looked for holes by group number, and a new disk uses the old one's numbers again.

**Fix.** One function serves both, and goes by hashes: a group whose predecessor is in no export follows a hole, unless it is the lowest. Each further branch of a journal is a finding of its own.

**Cost.** A window that holds the end of one journal and the start of the next shows a gap before the old one's first group. Only a clock could say that the window began there.

**Test.** `TestAnEarlierJournalHidesNoGapOrBranch`.

State: fixed
