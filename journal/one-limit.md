# One limit, from the door to the answer

**Stands.** It takes the place of [the window](one-controller.md). The code is `internal/coordinator/admit/limit.go`, which jobs share, and `internal/coordinator/flight/room.go`.

## The problem

In `threefold`, 0.8.0 signs 12 to 19% of its capacity in time. Its window allowed 83 ms of queue for the spend alone, and the vote came on top. Delay also made work: whole proposals, hedges against starved parties that passed for dead, and small batches.

## The design

One limit counts each call from the door to its answer. Each answer moves it toward `company × aim / took + 24`, as in FAST TCP.

| Load | Aim |
|---|---|
| What has lately been served without a wait at the door | 200 ms, or the nearest lane's trips and 125 ms. Its delay is more likely a busy host's. |
| Half as much again, while calls are refused and [a queue stands](bugs/rise-in-load-is-refused-for-good.md): a flood | The trips and 80 ms, or the time for 800 calls if that is less, but at least 16 ms |

It rests after an idle second, or five calm ones, and a failover triples it. A call that met another ballot, or was refused for its own sake, teaches nothing. While calls meet a queue, batches wait to weigh 64. While calls are refused, only a member that has stopped beating is hedged, the door keeps the newest, and repeats get one turn in eight.

## On real processes

`threefold --keys 6000` ran in turns on a 32-core EPYC, each build with its own harness. **This was `760d25f9`, which had few of the rules below, and gave repeats one turn in 32. No later form has been measured so.** No run meets either bar.

| Build | In time, % of capacity | Capacity | No answer in 250 ms | Worst second after, % | CPU withheld, s |
|---|---|---|---|---|---|
| 0.8.0 | 12.5; 18.8; 12.5 | 8,152; 9,552; 9,585 | 153,315; 166,404; 162,240 | 15; 0.5; 3 | 3; 1; 19 |
| The limit | 54.8; 73.8; 63.5 | 9,432; 10,450; 8,239 | 71,134; 40,608; 86,102 | 75; 33; 6 | 50; 48; 45 |

There the resting load of 5,000 a second nearly fills the parties' cores, and the harness sent a hundredth of its calls 57 to 182 ms late.

Earlier forms ran once each on 24 shared cores, with 3,000 keys. Each row adds to the last. Where there are two figures, the second kept to near lanes.

| Form | % of capacity | No answer in 250 ms |
|---|---|---|
| The limit alone, with repairs and jitter counted as trips | 25.1 | 165,491 |
| Only distance and disks are trips; a queue is no outage, and takes the unused room | 76.9; 61.0 | 11,253; 5,820 |
| Prompt refusals, and repeats yield | 67.1; 81.3 | 78,283; 16,561 |
| A detour shortens the wait, and the usual load is learned only at a calm door | 64.7, with a sync of 224 ms; 89.5 | 50,057; 26,121 |
| Far lanes for any uneven queue on the links, in two ways | 83.9, then 73.3 | 29,595, then 49,121 |

The third form ran `bursts` once. It kept 100% outside the bursts and left none unsigned, but 871 answers took over 500 ms, and `payments` kept 98.8% beside the banks.

## What the simulator asked for

| Rule | Case | Without | With |
|---|---|---|---|
| The coordinator's own stalls count as trips | A coordinator that stalls | About 1,000 refused | None |
| A surge goes far at once | `flood-full-links`, first second | 20,358 | 25,456 |
| A slow disk counts as soon as it is reported | `last-four-slow-disks`, worst second | 9,773 | 11,696 |
| A backlog leaves as room comes, and not on the beat | `flood-full-links`, next second | 32,000 to 34,000 | 35,500 |
| A leap is paced from its first batch | `flood-full-links`, first second of seeds 2 and 3 | 28,712; 29,059 | 29,254; 29,196 |
| But a backlog after the coordinator's own stall is no leap | `jitter`, seed 2 | 98.86% | 99.45% |
| Beside another client, a leap has two thirds of the limit | A flood beside a modest client, its slowest call | 283 ms | 189 ms |
| Nor does it raise the limit | The same | 239 ms | 189 ms |
| A flood comes back to near lanes by degrees. Its limit has grown to fit far ones, and had two near parties queue for 240 ms. | `flood-full-links`, third second of seed 2, with a small change in pacing too | 31,819 | 35,563 |
| A lone call is no round | `TestTheOnlyLaneLeftHasOftenFailed`. One slow call passed for a queue, which cut the limit and stopped the hedges. | Refusals | None |
| A flood queues 800 calls, in place of a time that fell with the root of its rate | The least of seven far floods, in the unit test | 19,685 | 24,427 |
| A cell that loses parties under load sends its guests home at once | `no-room-for-all`, another cell's callers | 95.8% | 99.5% |

After a simulated overload in which calls run out of time, every refused ID is signed at another coordinator (`TestAnOverloadLeavesNoIDInDoubt`). Real processes have yet to show that.

`flood-one-weak` once missed its 26,000 in two seeds. Seed 6 went from 24,195 to over 32,000 with the merge that let a load roam by the near parties' queue alone.

These rules earned nothing, and are gone:

| Rule | Without it |
|---|---|
| A surge's batches leave the votes their part of the limit | `flood-full-links` gained 570 in seed 2, and pacing protects a modest client better |
| A modest client's calls keep to near lanes | Its slowest call took 241 ms, against 239. Most had left with the flood's batches anyway. |
| A leap's first queue does not lower the limit | Four seeds of a flood beside a modest client did not change |
| Another cell's coordinator counts as a flood | The cases of cells moved by a point or two, either way |
| Repeats get one turn in 32 | `threefold` has 31.7% in time, against 32.3 and a bar of 30. Callers are told to repeat one call in ten, and two thirds of those would have had no turn. |

## What failed

- **A floor that any halving could teach collapsed `threefold` to 9.4%.** Each coordinator took the others' queue for a delay that no load causes. It is now forgotten when a party reports a queue, and ignored in a flood.
- **A failover before the first call made the limit NaN,** and so 32, for five seconds at a time: 9.1%.
- Lowering the limit for every late call in a queue cost `flood-one-weak` up to a fifth of its worst second.
- Leaving the votes their part of the limit at all times kept `last-four-slow-link` at two thirds of its load.
- Parts of 96 did nothing for full links.

## What stands in the way

- The long aim makes calls late in a ramp, and wherever the load nearly fits. A short one would refuse a steady load on a busy host. Nothing that a coordinator sees tells the two apart.
- Near lanes are best where parties share cores, and far ones where they do not.
- `flood-full-links` has little margin in its first second. A call takes about 170 ms, so about 30,000 is all that the links allow, and the bar is 28,000. The worst of ten seeds has 28,384.
- While calls are refused, a batch that a cut between parties holds up is not hedged until another overtakes it.
- The coordinator has 47 more lines than with the window, where it was to shrink. The simulator cannot judge the rules that real processes asked for.
- Credits from the parties were not built.
