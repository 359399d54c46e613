# After a party restarts, a full note drops its newest freezes for the oldest

**Found by** a model tester, on real processes.

With 6 MB of freezes, one party restarted. A minute later the coordinator's note lacked the newest freeze, and after a restore its key signed.

**Cause.** Each new link was read from the start of the party's log. The note took back what it had pruned, and pruned by the order of arrival.

**Fix.** It prunes by the records' marks, and a coordinator keeps its place in each party's log across links.

**Cost.** A coordinator that restarts still copies the old records once, and drops them again.

**Test.** `TestOldFreezesThatComeAgainCrowdOutNoNewerOne` in `internal/peers/facts`, and the saga of this name.

State: fixed
