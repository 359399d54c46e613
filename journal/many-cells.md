# Many cells

**Stands.** The code is in `internal/host/transport`.

## Links

Every party dialled its twin in every other cell, so links grew with the square of the cells. Only the two lowest cells' word decides anything about keys (rule 29). But policies must also spread while those are down (rules 16 and 27).

| Option | Verdict |
|---|---|
| Link only to the two lowest | With both down, a policy would stay in the cell where it was installed. |
| Dial all twins once those two are lost | The square would return at the worst moment. |
| Coordinators pass policies between cells | They are not trusted to. |
| **The two lowest, and a ring of the others** | Kept. It takes four cells down to split the rest. A revocation counts every cell's acknowledgements, so a split can delay one and cannot fake it. |

These are single runs of `oncesig dev --cells N --pool 20000` on eight crowded cores, which the idle nodes nearly filled.

| Cells | TCP connections | Ready in |
|---|---|---|
| 16, all linked | 5,568 | 17 s |
| 16 | 3,236 | 12 s |
| 32 | 7,880 | 48 s |

By count, 32 cells need 6,580. We take the rest for starved links that moved to TCP. Every coordinator still links to every party, since any ID may come to it. It rests in the cells that it does not use.

## Do cells add up?

Four cells on separate machines once had a worst window of 89.5% with no fault. [That run's own note](runs/measurements.md) says that one of the load's machines was starved, and that its calls gave that window. We looked for a second cause on one machine, with three coordinators and 5,000 a second for each cell.

| One run each | The parties' V a signature | Worst 10 s |
|---|---|---|
| One cell | 2.64 | 100% |
| Four, with no retries | 2.86 | 100% |
| Four, with 2% retried at any coordinator | 3.18 | **95.6%** |

All late calls of the last run were in two spells, in each of which all 28 parties logged that their shared disk had stalled. So we found nothing by which one cell makes another late. Retries that cross cells do cost about a tenth here, since each is a question with no batch to share its packets.

## Leaving a cell that has lost parties

A coordinator leaves its cell only after two seconds of refusals, and only for one whose parties' delay is under 8 ms. Under a high and even load there may be none. We tried leaving a cell that lacks parties after 0.4 s, for any whole cell that keeps up ([the patch](many-cells-leave-sooner.patch)).

In one pair of runs with two cells and three parties frozen, both builds signed 28,000 of 36,000 a second, and the patched one moved eight times against once. Calls were refused before the fault too, so the cells had no room to share, and the trial says little. It showed no gain, and was not kept.

## What one machine cannot show

32 cores carry under 100,000 signatures a second, and all their parties share one disk. So two questions need separate machines:

1. Does one cell of 8-core signers in three sites hold 300,000 a second for five minutes, with two million keys on disk? If not, what does it hold, and what runs out first?
2. Do three such cells hold 500,000 a second in time while three machines of one cell lose power?

[The runs](runs/cells-on-separate-machines.md) carried both rates, and neither kept 99% in time in every window.
