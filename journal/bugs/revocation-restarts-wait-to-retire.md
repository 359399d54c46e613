# Any change of policy restarted the wait to retire

**Found by** a model tester, on real processes. After one operator disabled a key, `succession check` told the others that their old parties had just signed.

**Cause.** The check went by the last write to `journal/` or `results/`, and every party journals every policy.

**Fix.** It goes by `results/` alone, and fails if that volume is not mounted.

**Cost.** None.

**Test.** `TestAWriteToTheJournalIsNoSignature` in `internal/ops/retire`. It replaces the row for `journal` in `TestARecentSignatureIsSeenThroughLinks`.

State: fixed
