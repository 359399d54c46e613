# After a clash, a restore lost the other labels of a call, or stopped all listing

**Found by** a model tester (backups), on the real programs, in two ways.

**How it showed.** One call made `a` and `b`. Every disk was lost, an older backup was restored, and `a` got a second key. The latest backup was then restored to one party. `b` was not found or listed, and a new disk or a succession gave it a second key. And once two such runs were both confirmed, a restore to one party or four lost disks left listings short, or at `retry` for good.

**Cause.** [The fix for a lying party](liar-revives-void-key.md). It left a run void, with all its labels, unless four parties called it confirmed. It also took any claim on a rival for a dispute, even from a peer that claimed both.

**Fix.** Such a run is confirmed as a junior: it has a rank behind its confirmed rivals, and gets only the labels that they lack. A liar can thus give out a label that has no key, and move none. The rank is in the log of standings, in what parties tell each other, and in backups. Rivals dispute only where some peer puts one first. Those between which no peer chooses are confirmed together.

| Option | Why not |
|---|---|
| Undo the earlier fix | One liar moves a label |
| Give a void run's other keys their labels while some peer claims it | They are lost with that peer's disk |
| A mark in place of a rank | Of two junior runs, a liar's could take a label from the other |
| Let the revived run end a run that is under way, as other claimed runs do | Some parties may have that one's certificate already |

**The cost.** The log of standings has a third version, which is written only after a clash. If a label of the lost run was being made again when the backup came back, and that call was cut short, listings can get `retry` until the backup is restored to four parties.

**Tests.** `TestAClashCostsNoOtherLabelOfItsCall`, `TestKeysThatClashedComeBackFromFewerThanTParties` and the others in `internal/keys/clash_test.go`. `TestALiarCannotGiveALabelToAVoidKey` still holds.

State: fixed
