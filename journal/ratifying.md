# Ratifying a signature before it is published

**Replaced** by [votes](votes.md).

## The problem

A clone of a [caller's](bugs/cloned-caller-signs-twice.md) or a [party's](bugs/clone-race-signs-twice.md) memory can get two complete attempts for one ID. Both were published, and whatever one party has stored is given to any repeat.

## Options

| Option | Outcome |
|---|---|
| Publish as before, and give the signature once four parties have it | Not built. The loser stays on up to three disks, so every later read would need four parties too, long after the stamp has closed. |
| Lock the name at four seats, for good | Not built. A dishonest coordinator could block an ID for ever. |
| Have four seats shut later tries out, and say whether they have **admitted** one; then publish | Chosen for callers. Only a winner reaches a disk, so reading is as it was. "Released" would not do: a later try that one member has released makes the first look dead to a takeover. |
| Claim the other three seats beside the spend, which adds no trip | Not built. Two plain repeats would then block each other's lanes half way, which the referee exists to prevent. |
| Canvass the other seats after signing, unless the stamp is the coordinator's own | Chosen for parties. The attempt is complete by then, so to shut others out harms nothing. |

Ratifying also ties a hand-over to its ID, so it replaced the publication that only a member would take.

## What it costs

In the simulator, seven machines in three sites serve SDKs, and three lose power. These are the late calls, of the 9,370 in ten seconds. The bar of 99.7% allows 28, and the promise 93.

| | Worst of the 35 choices | Choices over the bar | With the last four's cores 90% full, 12 seeds |
|---|---|---|---|
| Before | 16 | 0 | 41 to 69 |
| A trip for every try | 52 | 22 | not run |
| No trip for calls that moved or were hedged, if one lane is left | 32 | 1 | 213 to 279 |
| No trip for any call while a failover has just left one lane (kept) | 32 | 1 | 52 to 81 |

In the last two the members ratify as they release their shares. A later try then needs a takeover, and is in doubt if a member has died too. With one lane left it could not have been signed then either.

A wrong guess: the first runs had calls of 570 ms, which looked like a canvass that waited for the dead. It was the SDK, which handed signatures over while they were still being ratified, and sent them to and fro between two dead coordinators. It now allows twice a signing's time.

Real processes ran with `oncesig-harness run WORKLOAD --api sdk --scale 0.05 --keys 2000 --seconds 20`, on five cores of a busy machine.

| Workload | Before: median, 99th percentile | After |
|---|---|---|
| `sites/steady` | 52 and 97 ms | 77 and 152 ms |
| `network/far` | 135 ms, and a stall spoilt the rest | 201 and 344 ms; 87% in time |

At the peak, `oncesig-harness run workloads/network/machines-lose-power.json --callers-at-sites` ran once on each commit, on 32 idle cores. The commits also differ by other fixes.

| Commit | The SDK's worst 10 s | Median | 99th percentile |
|---|---|---|---|
| 096cd57c | 99.49% in time | 84 ms | 188 ms |
| 856a98e8 | 96.70% | 133 ms | 254 ms |

So the fourth promise was missed for as long as three machines were down. The late calls spent 131 ms being ratified and stored.

The simulator's other timed cases send no tries, and keep their bars. In `repeats-overtake` the slowest answer rose from 135 to 150 ms.

## Storing ahead

Those 131 ms were two trips in turn: to the farthest member, and then to the second nearest. One machine down at the far site is enough for that.

| Option | Outcome |
|---|---|
| Ratify in the spend whenever one lane is left | Not built. It does nothing for one or two machines down. |
| Ratify in the spend whenever the lane is long | Not built. It alone would mend `far`, but a machine that died would then leave its calls in doubt with six parties up. |
| Store the sum before it is ratified, marked as such | Not built. After a power cut nobody could tell whether it had been. |
| The members tell the far holder, which has the sum already | Chosen. By the triangle's sides, its word that it has synced comes with the farthest member's ratification. |

In the simulator, with machine 6 down, the slowest call fell from 213 to 165 ms.

At the peak, the same workload ran three times on each commit, in turns, on a slow and noisy 32-core machine, where a verification took 82 to 88 µs. Every run missed its bars by far, so these show no gain. The commits also differ by other fixes.

| Commit | The SDK's worst 10 s, % in time | Stolen CPU, s | 99% were sent within, ms |
|---|---|---|---|
| 856a98e8 | 4.7, 55.1, 79.7 | 191, 113, 20 | 114, 89, 27 |
| f8736ed2 | 33.5, 85.0, 40.6 | 101, 9, 47 | 492, 20, 82 |

One run of 3c1c2cd6 on the first machine had 99.20% in its worst 10 s, and a p99 of 231 ms. A verification took 56 µs, 141 s of CPU were stolen, and 99% were sent within 6.5 ms.
