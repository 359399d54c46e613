# An ID that ran out of time under narrowed ballots stays in doubt if parties then restart

**Found by** a model tester's record of real processes. Every link had 80 to 400 ms added for 3 s, and then three parties were killed, and no coordinator. Of 2,978 IDs, 127 stayed in doubt until their stamps closed, which was about a third of those from the slow seconds. No answer was wrong. The manual had said that the coordinator must die too.

**Cause,** by reading and in the simulator; the record does not show ballots. A ballot with no time for two trips declares five seats. Once fewer than four of those live, only its own coordinator knows that it never proposed. A caller that has tried two coordinators leaves one such ballot at each, and neither can pass the other's.

| A possible mend | Why it is not built |
|---|---|
| A coordinator that gives a ballot up tells the seats, which forget its declaration | It is a new message in the safety argument, and needs the model. It is the right one. |
| Narrow only for distance, and never for a queue or a stall | The simulator's `jitter` and two other cases [then miss their bars](../votes.md#what-the-votes-trip-cost-callers-without-tries), and added delay passes for distance. |

**Test**, expected to fail: `TestAMemberDiesAfterARequestRanOutOfTimeAtTwoCoordinators` in `internal/testing/sim`.

State: open
