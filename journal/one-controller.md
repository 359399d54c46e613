# One controller of load, and one batching clock

**Stands in part.** The window has given way to [one limit](one-limit.md). The rest is in `internal/coordinator/flight/clock.go` and `internal/coordinator/admit`.

## The design

A coordinator keeps one number for each cell: the rate that the cell has shown it can give. As much may be with the parties as that rate brings during a lane's trips and a short queue, and whoever gets most allows the shortest. A batch that is on time can only raise the number. It falls only while every batch has been late for a heartbeat, and goes back to rest after a second without use. Calls that find no room wait at the door, where clients take turns. Once a line has stood for 200 ms, it keeps half a window of the newest and refuses the rest. While the number is falling, hedges get an eighth of their budget. While calls wait, the coordinator's heartbeats say so, and the parties' recovery goes at its slowest. Calls wait for company at the coordinator's beat, which streams and parties follow.

## The problem

Runs collapsed whenever the host was busy, and never when we wanted them to. So the harness got `withhold_cpu`, which stops each process in seeded stalls, and `party_cores`, which lets one machine overload a cell. The simulator got the same stalls.

**The simulator never collapsed,** with 40% of all CPU withheld and three parties returning. It charges only the parties' arithmetic, and what failed was elsewhere.

Pacing was these files, under `internal`. No list came with the count of 4,400 lines, so this one is ours.

| Layer | Lines |
|---|---|
| `coordinator` | `admit/queue` 236 (now 240), `admit/echoes` 48, `admit/pool` 68, `window/window` 252 (now 205), `timing/timing` 114 (now 116), `call/door` 153 (now 150), `call/haste` 81, `pick/surge` 32, `judge/stalls` 58, `flight/dispatch` 292 (now 248), `flight/crowd` 61 (now 84), `flight/strain` 43, `flight/flight` 261 (now 252), `flight/flights` 291 (now 267) |
| `node` | `paced/paced` 77, `paced/crew` 125, `paced/listener_linux` 196, `apiserver/crowd/crowd` 60, `apiserver/handlers/pace` 54, `apiserver/handlers/intake` 155, `apiserver/connections/turnstile` 56, `daemon/threads` 154 |
| `party` | `refill/refill` 203, `refill` 152 (now 157), `spend/gather` 169, `requests/gather` 65, `wal/pace` 131 |
| `host` | `congestion/window` 330 |
| `base` | `gather/gather` 209 |
| `caller` | `line/pace` 109, `line/outbox` 275, `turns` 197 |
| All 32 | 4,707 (now 4,614) |

## One collapse, traced

`threefold.json` ran on seven cores, with each node logging its state four times a second. Rows are seconds, and add up all seven coordinators. The load was back at 5,000 a second from 10 s.

| Second | Signed | Hedged | Coordinators' cores | A batch took, ms | The best lane's "distance", ms | Each window |
|---|---|---|---|---|---|---|
| 5 | 12,643 | 0 | 2.0 | 55 | 32 | 2,671 |
| 6 | 6,762 | 6,576 | 3.0 | 117 | 51 | 3,068 |
| 7 | 0 | 7,912 | 4.2 | 375 | 77 | 3,971 |
| 9 | 1,067 | 3,401 | 4.3 | 601 | 170 | 4,255 |
| 12 | 0 | 2,208 | 4.5 | 728 | 279 | 5,597 |

We had suspected hedges and refill that feed on each other. Refill made under 26,000 pairs a second throughout, and the parties were half idle. `perf` showed 53% of the coordinators' CPU in writing to streams.

1. **The cause was [news to a crowd](bugs/news-to-a-crowd-collapses-coordinator.md).** With only that mended, the same run recovered two seconds after each overload.
2. The delay passed for distance, so windows doubled just when they should have shrunk. Distance was held only while calls waited at the door, and a coordinator that seemed cut off had refused them all.
3. Half of what had lately been signed could be hedged, whatever made it late.
4. The harness sent 256 calls for each hold of its lock, and each hold waited behind 10,000 readers. One lock also carried only 100,000 attempts a second. So it fell 5 to 22 s behind in `retry-storm` and `overload`. It now takes all that is due, and has a driver for each 40,000 a second.

Our first trace used the build that serves profiles, from which the harness fetches every goroutine's stack each second. That added stalls of its own.

## Rules that went

Each was taken out, and no simulated case or test missed it.

| Rule | What does its work |
|---|---|
| The coordinator's own stalls are left out of a batch's time | A stall's batches come back together, which is no heartbeat of late ones |
| A window is reopened by an outage, relaxed after five calm seconds, and partly left empty while several clients call | One rest, after a second. It is shared among the coordinators that are sending, so a hundred no longer assume a hundred times the room. |
| A bonus for small windows, a tax on large ones, and two aims for the queue | One curve of queue against rate |
| Five ways for a window to grow or shrink, and a separate account of its pace | One way up, one down, and the rate is the pace |
| A request that cannot end in time is refused after the door | A short line at the door |
| Wariness for half a second after a party was busy | The party's reported queue |
| A link remembers when it was rerouted, and distance is held in a surge or a crowd | Distance is held while the rate falls, unless the trips are even |
| Batches are 24 ms apart on a slow lane | Nothing. It was worth about 3% of CPU, and cost up to 8 ms where calls had least time. |

Three tests of the window went with their mechanisms: `TestAFailoverHasRoomAfterAnOverload`, `TestAStallOfTheOnlyLaneNeitherFillsNorShrinksTheWindow` and `TestAWindowThatEmptiesAtOnceIsFilledOverARound`. New ones hold the new rules, and the simulator's bars are as they were.

## Rules whose removal was noticed

These are simulated, from one to four seeds, and taken as the design grew. So a row's two figures may differ in more than that rule.

| Rule | Case | Without | With |
|---|---|---|---|
| A surge is shared out at once | `flood`, first second | 20,311 | 33,387 |
| A crowded window is paced | `flood-full-links`, first second | 24,711 to 26,844 | 28,786 to 29,859 |
| The rate falls only half way at a time | `full-links`, worst second | 16,234 | 17,588 |
| With no queue, a window may double | `last-four-slow-link`, worst second | 8,778 | 12,867 |
| Nothing is sent to a party that reports 125 ms of queue | `last-four-slow-party`, worst second | 1,448 | 1,842 |
| Few are sent while every lane waits for a silent party | `last-four-stall`, in time | 72% | 83% |
| A party that has just woken is not busy (new) | The same | 83% | 88% |
| A busy refusal always halves the window | The same | 1.4%: **nothing was signed again** | 83% |
| A batch has only its part of a round's say | A flood beside a modest client | Up to 41 of its calls late | None in seven seeds |

The last but one is a livelock. Each party works on the batches that another has refused, and so is busy in its turn.

The other waits for company stay, since [their own entries](batching.md) measured them: a party's 1.5 ms, the log's pace, and a crowd of streams' second period. The last moves a call's wait to its client, and doubles it.

## What failed

| Attempt | Outcome |
|---|---|
| One short queue for everyone | With 40% withheld, a batch takes 50 to 60 ms more whatever the load. The window shrank, and refused 12% of calls that the old one signed in time. Hence the leniency for a modest load. |
| Count only the delay that heartbeats see too | They see stalls as well as batches do. |
| Leniency for every coordinator whose calls fit | Two floods kept 90,000 a second each, and five got 4,000. |
| A queue that shortens by 8 ms for each doubling, down to 25 ms | Above that floor nothing evened the shares out. |
| At most a quarter of the window on each beat | A near window could not grow past 36,000 a second of 200,000. |
| Learning the floor from two small batches | It learned other coordinators' queue. |

Where parties share saturated cores, every hop waits for the kernel, and throughput keeps rising with the queue long after calls are late. No aim then gives both.

## On real processes

These ran in turns on a 32-core EPYC with AVX2, against `5ab77c87` with this harness, and before votes. **Each is one run,** with 3,000 keys, cut to 15 to 27 s. The host withheld 13 s of CPU from the first old run, 6 s from the last, and under 2 s from each other run.

| Workload | Measure | Old | New | Bar |
|---|---|---|---|---|
| `shared-hosts` | In time, worst 10 s | 100% | 100% | 99% |
| `starved-return` | In time from a second after its end, worst 2 s | 99.98% | 100% | 99% |
| | The worst second, which was the return's in the old run | 18% | 88% | |
| | Refused as overloaded or slow | 15,850 | Under 50 | |
| `retry-storm` | In time after the storm | **87.3%** | 100% | 99% |
| | Signed a second during it | 9,000 to 39,000 | 36,000 to 44,000 | |
| | The harness sent 99% within | 365 ms | 101 ms | |
| `threefold` | In time, as a share of capacity | **40%** | **24%** | 90% |
| | Attempts with no answer in 250 ms, of 763,000 | **65,540** | **117,926** | None |
| | In time a second after it | 100% | 100% | 99% |

Before the harness was mended it sent `retry-storm` 4.7 s late. `bursts` and `overload` ran only with the old controller and the harness's one driver, on a busy host, and both failed. Whether it now sends `overload` in time is not known. On that host, with 490 s withheld, the old controller signed next to nothing of `shared-hosts`.

## What is left

**`threefold` misses its bar, and is worse than it was.** The simulator's case of that name keeps 101% of its nominal capacity in time, and refuses within 250 ms. In the real one, seven parties share two cores, and the load is over four times what they can sign.

We then traced it, with each coordinator logging its batches, hedges and waits. These runs had 2,000 keys and four connections to each coordinator, and five cores for the coordinators and the harness. Ten thousand connections need more. The host was shared, and V ranged from 63 to 87 µs.

| Cause | Measured | Cure in [the patch](one-controller-short-queue.patch) |
|---|---|---|
| The curve of queue against rate is anchored at 5,000 a second | Batches waited 95 ms, mostly for the kernel: the parties reported 15 | Anchor it at an even share of the cell |
| A full window sends whatever room an answer frees | Batches of 35 to 48 | Wait for two fifths of the window, or 96: batches of 60 to 90 |
| Late calls are also proposed to every other seat | Half of all signatures, just when cores are short | Not while calls are shed |
| Starved parties pass for an outage | 2,100 to 2,400 hedges in the first quarter second of a leap, which is the whole window | No outage while calls come faster than the window's rate. It works only sometimes. |
| A window rests after a second, and grows in a lull | The first second of a leap signed next to nothing | Rest after five, and grow only while half full |
| A line that is passed over waits 83 ms | Refusals took 50 ms, so repeats were late | Keep half a window: 13 ms |

| Form | In time, as a share of capacity, in each run |
|---|---|
| As it stands | 30%, 33% |
| A queue of 45 ms, large batches, no hurry, five seconds' memory | 70% |
| ... and prompt refusals | 79% |
| ... and no growth in a lull | 80% |
| ... with 35 ms | 82% |
| 40 ms, with more leniency for a modest load | 47%, 36%, 49% |
| ... but only while the parties report no queue | 67% |

With three coordinators on two cores, one run each: as it stands 29%; with no hurry and the memory 27%; with batches 48 ms apart as well 39%; and with a queue of 40 ms as well 82%. So the short queue is most of the gain. That last run also signed a quarter less, which lowers the capacity that it is judged by.

In the row with 36%, one coordinator's calls all fitted its window. That earned it the lenient queue, so it kept 7,900 a second while six others got 120 to 750, and half of all calls were late. Those rules are in the standing code too, though we did not see it there.

Full links need a longer queue than shared cores do: at 40 ms the simulator's `flood-full-links` signed 27,855 in one seed's first second, against a bar of 28,000. The patch has 48 ms, with which all ten seeds pass. In turns, with three coordinators on two cores, that form kept 54, 55 and 52%, and the standing code 41, 4 and 14%. No form met the bar of 90%, and the best left 30,000 of 780,000 attempts without an answer in 250 ms, mostly in the ramp and the leap's first second.

Two attempts failed. Taking a surge to be any load above the window's rate would have deleted `pick/surge.go`, but `flood` then signed 23,000 in its first second, against 33,500. And batches of 192 lost a tenth on full links.

### The patch, tried whole

**The patch is not in force.** The whole simulator found two faults in it.

| Form | Ten timing seeds | The simulator's other tests | Cause |
|---|---|---|---|
| As above | Pass | `TestCellsCarryEachOther` fails in four seeds of four, and in none with the patch's rules switched off. `TestSmallBatchesDoNotSwampStarvedParties` fails in two of three. | A cell's home coordinator has most of its load, so it lost its leniency at the first queue. At 85% of capacity it sent a third of its calls away, and as few as 66% of a half second's were in time. We traced only the first test. |
| A load that fits keeps two thirds of its leniency in a queue | `starved-return` keeps 69% in seeds 2 and 7, against a bar of 99 | Pass, as do 5,000 storms | A shrunken window waited for room for two fifths of itself, which is more than its pace ever gives. In seed 7 one coordinator's rate stayed at 1,279 a second, of its 4,300, for the rest of the run. |
| ... and it waits for no more than its pace can give. This is the patch as it is kept. | Those two cases keep 100%. The rest were not run. | The two tests above pass. The rest were not run. | |

Our first guess at the second fault was that the half-empty window passed for a lull. Mending that changed no figure. The real cause was found too late for the whole simulator or another real run, and the fault had left a third of all calls refused with three parties down. So the last form still needs both.

The second form ran in turns with the standing code (408e4cc1), on a 32-core EPYC, with `--harness-first --keys 6000`. `threefold` was cut to 26 s, and had its 10,000 connections. `machines-lose-power` ran at the peak with `--callers-at-sites`, and was cut to 28 s, which holds one failure and its return.

| Workload | Measure | Standing | Second form | Bar |
|---|---|---|---|---|
| `threefold` | In time, as a share of capacity, % | 18.1, 22.2, 18.5 | 32.4, 46.3, 51.7 | 90 |
| | That capacity, a second | 8,840; 9,958; 10,176 | 11,060; 10,523; 10,559 | |
| | Attempts with no answer in 250 ms, of about 765,000 | 141,272; 121,357; 143,314 | 103,234; 98,829; 78,003 | None |
| | The worst second after it, % | 17.2, 61.0, 100 | 100, 99.6, 50.7 | 99 |
| | CPU withheld, s | 1, 0, 0 | 0, 0, 0 | |
| `machines-lose-power` | Late at the failure | 2,490; 10,854; 1,723 | 2,026; 1,593; 2,775 | |
| | Late in the 6 s from the return | 13,738; 18,060; 383 | 2,080; 5,061; 3,106 | |
| | The SDK's worst 10 s, % | 95.47, 94.05, 99.37 | 99.29, 98.34, 98.97 | 99.7 |
| | CPU withheld, s | 3, 62, 1 | 6, 8, 6 | |

So that form about doubles what is signed in time, and three runs show no harm to a failover. Neither build meets any of these bars in all three runs. The load was 4.5 to 5.7 times capacity.

### Also left

Shares among floods are fragile too. In the window's own test, an exponent of 0.22 or 0.3, or a queue of 52 ms, leaves some flood under its bar.

Recovery's slowest pace is an eighth, as before. Deleting a lost reserve took an eighth or more of the parties' CPU at a return, in memory, and now rests fifteen times as long as it works. Neither change was timed by itself.
