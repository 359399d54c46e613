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

## Cells carry each other

The code is `internal/coordinator/router/spill.go` and `internal/coordinator/flight/strain.go`.

When a cell lost three signers, its coordinators [refused 105,000 calls](runs/cells-on-separate-machines.md) while two cells were half idle. A coordinator then left its cell whole, after two seconds of refusals, and only for one whose parties' delay was under 8 ms. A trial of leaving whole after 0.4 s ([the patch](many-cells-leave-sooner.patch)) had shown no gain, in cells that had no room to share.

A request ID names its cell, so all that a coordinator can steer is the stamp that it hands out. It now has 64 lots, among its own cell and at most two others, since it leases commitments in each. A single call or a batch of jobs draws a lot. A stream keeps one, and takes the next with each batch of answers. So one busy stream is shared out as ten thousand quiet ones are, and a change of shares writes only to the streams whose lots moved.

| Every 0.3 s | |
|---|---|
| The main cell's parties queue for over 41 ms, or several have just failed under load, or calls wait at the door | A sixth of its lots go to each helper whose parties queue for under 24 ms |
| A helper's parties queue for over 41 ms | A quarter of its lots go back, the first time at once. For 5 s it is given only one at a time. |
| A helper loses several parties under load | All its lots go back. Its guests had been late there for a second. |
| The main cell's queue is under 24 ms | One lot goes home |

A coordinator whose own steps wait moves nothing, since no other cell would mend that.

`TestCellsCarryEachOther` has three simulated cells of 5,000 a second, with one whole coordinator each. Figures are the share in time.

| Case | Callers | No sharing, one seed | Now, three or four seeds |
|---|---|---|---|
| All at 70%, and one loses three | Its own, first half second | 41% | 86 to 94% (an earlier form) |
| | From 1 s | 83% | 100% (the same) |
| All at 85%, which leaves no room to spare | Its own, from 1 s | 67% | 85 to 96% |
| | The helpers', in 3 s | 100% | 98.5 to 100% |
| One coordinator at 1.8 times a cell | Its own, from 1 s | Not run | 99.7 to 100% |

| What failed | How |
|---|---|
| Two lots went home from each helper in a step | A queue shows only once a cell is full, so the load overshot, and half seconds had 83% in time. |
| A quarter went to each helper | One at 85% had only 55% of its own calls in time for a second. The test's one seed had passed by luck, and unrelated changes showed it. |
| A swamped helper gave back a half, or a third | Home was swamped again, and kept 92 to 95%. The helper had seemed swamped because the one lane that a newcomer has stocked was. The queue that counts is now that of more than one lane. |

Helpers' coordinators may pass some of their own calls on to the third cell. That is needless, and ends by itself.

`workloads/sites/cells-carry.json` is the same fault on real processes, for 32 cores. It has not been run.

## Adding a cell still stops creates for a while

**Not built.** From the moment a revision lists a second cell, creates need all seven of its parties, and listings need four (rule 29). A freeze needs four of any new cell, and a coordinator that has the file. The new parties cannot start first, since they bring the revision into force.

| Option | Verdict, by reading |
|---|---|
| New parties copy keys under a revision that they withhold | It breaks rule 41, and `outcome_unknown` rests on a new cell's getting its keys only from replicas that know it is listed. |
| New parties link to one another, but dial no replica until one dials them, or until all seven are up | It changes no rule, and leaves a gap as long as the copying: nine seconds for a million keys. Coordinators would have to follow the parties' revision too. |
| A revision lists a cell as a learner, which neither signs nor backs keys, and a second promotes it | No gap. It needs a second round of signatures, a field in the manifest, and a new run of the model in `keys/catchup`. |

## What one machine cannot show

32 cores carry under 100,000 signatures a second, and all their parties share one disk. So two questions need separate machines:

1. Does one cell of 8-core signers in three sites hold 300,000 a second for five minutes, with two million keys on disk? If not, what does it hold, and what runs out first?
2. Do three such cells hold 500,000 a second in time while three machines of one cell lose power?

[The runs](runs/cells-on-separate-machines.md) carried both rates, and neither kept 99% in time in every window.
