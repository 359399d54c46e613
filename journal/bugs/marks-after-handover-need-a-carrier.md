# Marks that were made after a handover reached the successor only through a coordinator that both epochs list

**Found by** a model's reading of [the fix for the earlier marks](successor-never-gets-the-marks.md).

A gateway signed jobs after `succession run`, and never got the successor's manifest. It was replaced by one that only the successor lists, and just then the store went back to before those jobs. They were signed again.

**Cause.** The epochs' parties have no links to each other. The gateway had heard of the successor from the old parties, and had linked to it for freezes, but polled only the epochs whose manifest was installed.

**Fix.** It polls, and carries marks to, every epoch that it has heard of. It waits for a cell of each, so that it shares a party with a gateway that knows only the successor. Two gateways could not do that, and now take no job:

- One that has just started and is still linking, for 2 s at most.
- One that was added to the old epoch after the draft, until the successor lists it.

A successor that is down stops no job. It is then as a cell that is cut off, and gets the marks when it returns.

**A second hole.** The new parties keep all carried marks in one account of 2,048, and the handover took their overflow for success. So a dishonest coordinator's flood could push out sound stores' marks. The courier now counts first. If they do not fit, it names the largest account, and waits until the successor has removed that coordinator. It leaves out no smaller one. Marks that are carried outside a handover leave it that room, and an overflow holds it up.

**Weighed.**

| Option | Why not |
|---|---|
| Old parties refuse a gateway that lacks the successor's manifest | Jobs stop until every owner has installed it. |
| The successor refuses until the old epoch has stopped witnessing | That is only at its retirement. |
| Carry the smallest accounts first, and drop the rest | A large sound account would go in silence. |
| A larger account, or one for each first coordinator | A dishonest coordinator can send carried marks too, under any name. |

**Cost.** From step 5 to the retirement, a poll takes as long as the slower epoch.

**Tests.** `TestASuccessorWitnessesAGatewayThatLacksItsManifest` in `test/interop`, `TestMarksWaitForASuccessorWhoseManifestIsNotInstalled` in `internal/coordinator/router`, and `TestAHandoverEndsOnlyWithEveryMarkButARemovedCoordinatorsFlood` in `internal/keys/handover`. The first case is [kept](../cases/marks-after-handover-need-a-carrier.mjs).

State: fixed
