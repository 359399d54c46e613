# An ID that ran out of time under narrowed ballots stays in doubt if parties then restart

**Found by** a model tester's record of real processes. Every link had 80 to 400 ms added for 3 s, and then three parties were killed, and no coordinator. Of 2,978 IDs, 127 stayed in doubt until their stamps closed, which was about a third of those from the slow seconds. No answer was wrong. The manual had said that the coordinator must die too.

**Cause,** by reading and in the simulator; the record does not show ballots. A ballot with no time for two trips declares five seats. Once fewer than four of those live, only its own coordinator knows that it never proposed. A caller that has tried two coordinators leaves one such ballot at each, and neither can pass the other's.

**Fix.** A seat that tells a later ballot of one that has lost seats [asks its owner](../closing-names.md#ballots-that-lapsed), and forgets it if it never proposed. If the owner has died, the name is closed once all seven parties are heard.

**Cost.** One message type, which is sent only after a failure.

**Test.** `TestAMemberDiesAfterARequestRanOutOfTimeAtTwoCoordinators` in `internal/testing/sim`. The referee had excused all such doubt. It now excuses only a ballot that proposed or whose owner has gone, and so failed 1 of 1,000 storms before the fix (seed 299). Seed 3019 then showed a second cause: a ballot whose request had found a result was never noted as left (`TestABallotThatFoundAResultHoldsUpNoOther`).

State: fixed
