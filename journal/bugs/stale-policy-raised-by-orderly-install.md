# Installing two policies in order, one cell after the other, raised `stale_policy`

**Found by** a model tester, on real processes.

**Cause.** A running party compared its host's new file with the newest version that it had, which the other cell had relayed. It also told its peers that it had been given the older one, so a peer that started then raised the alarm too.

**Fix.** Only a start compares versions. A running party raises the alarm for a rival of the version in force, and the version that it reports never goes back. A file that goes back under a running party is refused and logged, as before.

**Test.** `TestPoliciesThatAHostInstallsInOrderBehindTheRelayRaiseNoAlarm` in `internal/testing/sim`.

State: fixed
