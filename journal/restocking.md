# Restocking when cores are short

## The problem

At `228ceb4` the independent check broke the 250 ms promise in one run of six: seed 5, with 3.2% late in its worst window. The checker itself had been sending up to 300 ms late, on a machine that was losing time to its host. It would have been easy to call that the machine's fault.

The same seed on the same code, with only the cores changed:

| Cores for the cluster and its clients | Worst window |
|---|---|
| 8 | None late, of 53,188 |
| 2 | 10.9% late |

So starvation explained it. But every late request fell in the two seconds after parties *started*. Kills, pauses and lost coordinators cost nothing, even on two cores. In the quarter-seconds when both cores were full, `perf` gave 16 s to making and writing the reserve, 3 s to stocking lanes, and under 1 s to the curve work of signing.

Two restarts burn every reserve, and all seven then rebuild at once. Within a process that work yields to signing. To the kernel it is the same threads at the same priority, so each of a request's ten or so hops queues behind seven busy processes. A real deployment has one party to a machine, but a host that takes cores away has the same effect.

## Options

| Option | Outcome |
|---|---|
| Background jobs on threads at nice 10 | Tried before, and far worse (transport.md). The collector stops the world and waits for a thread that the kernel will not run. |
| A fixed cap on the rate of restocking | Not built. A cap that is safe on two shared cores would slow every healthy machine. |
| Compare a job's thread CPU time with its wall time | Not built. It needs a locked thread and a new call in `host.Host`, and the simulator would not run it. |
| **Compare a block's time with the fastest seen** (`0171a79`) | Chosen. It needs only the clock that the party has, and it sees stolen time too. |

A block that takes over twice the fastest, and 2 ms more, was kept waiting. While clients are being served, spare work then rests for 16 times that wait, and at most a second. A coordinator's lease on an idle lane rests for only the wait itself, since a failover needs it. A lane that carries traffic never rests.

Two cores, seed 5, the five faults that had missed most, 50 s at 500 jobs a second:

| | Late or refused | p99 | Quarter-seconds with both cores full |
|---|---|---|---|
| Before | 2,230 of 12,694 | 684 ms | 65 of 181 |
| After, two runs | 0 of 12,131, and 0 of 12,308 | 90 and 128 ms | 3 of 181 |

The constants were the first ones tried.

## The price

On a machine that stays crowded, the reserve comes back slowly: a block a second at worst. The reserve only speeds up later restarts, and signing does not depend on it.

## A second cause: lanes that were only touched

With that fix, the `clones-race` workload still failed on 12 cores (97.5%), in the second after a clone was killed and its original came back. The old code did worse there, so it was no regression, but it was the same weakness.

A count of refill jobs by urgency, every 50 ms, showed a loop. The returning party brings 19 new lanes. Restocking delays some batches, so coordinators try other lanes. One batch made a lane "active" for two seconds, and an active lane never rested: it was filled to its whole target at 17 times the rate of the load, which delayed more batches. We had first blamed only the leases of idle lanes. Hurrying just their first block changed little.

Now an active lane is urgent only while under an eighth of its target is left to lease (`32958a7`).

| p99 of the second in which the party returns, 12 cores, 30,000/s | |
|---|---|
| `bb60105` | Over 1% unsigned, twice |
| Resting | 672 to 778 ms, five runs |
| Only first blocks of leases hurried | 287, 623 and 672 ms |
| Touched lanes rest too | 117, 205 and 1,008 ms; in the last, the harness itself sent 182 ms late |

`clones-race` then passed on those 12 cores, with a longest gap of 38 ms.

## What did not work

`all-forked` starts seven more parties at once, while the harness copies and searches their disks. On 12 cores it kept 93.5% before these changes and 94.9% after; the bar is 99%. New clones serve nobody yet, so they do not rest. Making them rest too gave 77% and 70% in a shortened form, against 81% twice, and nearly doubled the time to fill a pool. It was dropped. That workload needs a larger machine.

On a 32-core AVX2 machine it then kept 98.4%, so it was not only our 12 cores. The harm came in the clones' first second, before they had heard of a spend. A party now counts itself busy for two seconds after it starts, which costs the filling of a pool about as long. In a shortened form, run in turns on that machine, with the share of the fork's first 4.5 s that was in time:

| | Runs |
|---|---|
| `bb60105` | 47.7% and 60.6%; and 99.9% when the fork came 4 s late |
| Gentle from the start | 99.98% and 99.79%; and 76.7% while the host took away 60 s of CPU |

On the whole workload, in turns on that machine, `bb60105` failed three runs of three (94.4 to 99.0%) and `16b9aae` passed all three (99.998% or more).

## Resting before cores are short

Resting reacts to a wait, so it lets restocking take every core that is free. At `5b3bd8e` the independent check had one second go late (5.7% of a window), just as the last three parties came back from `kill-everything` on 12 cores. Two more runs of that fault did not reproduce it. But their profile showed the cores four fifths full for seconds on end, with six of them making nonces that nobody was waiting for. That leaves no margin for a slow moment, and the rests come only after requests have queued.

So we built the fixed cap that the first table rejects, though only while clients are served (`0270032`). A job for the reserve or an idle lane then rests for twice its own length.

| `kill-everything` at 10,000/s, 12 cores | Cores busy over an episode |
|---|---|
| Resting only, two runs | 42 to 45% |
| With the cap, one run | 33 to 34% |

At 30,000/s a burned pool of five million now takes about 30 s to come back. Since the failure was never reproduced, this removes a likely cause and proves nothing. [independent-check.md](independent-check.md) has what the repeat found.

## One pacer

By `1aa62fc` the fixes above had made six urgencies, a seven-arm switch, four timers and a judge of crowding. Package `refill` replaces them with two rules. A lane whose traffic would empty it within 8 s is due, and the driest goes first. Everything else shares one budget: while clients are served, one job at a time, resting twice as long as it took.

Using each lane's rate in place of "active" is what removes the rest. A lane that was only touched has almost no rate, so it is not due. A job that waits for a core takes longer and so rests longer, which is what `crowding` was for.

We first compared old and new on four pinned cores of a machine at a load of 65. Both failed alike and the harness sent up to 500 ms late, so that showed nothing. The table is from the simulator (`refill_test.go`), where jobs queue for a set number of cores, a block takes 8 ms, and each request stands for 128. A cell is requests late or refused, and the p99 of those signed.

| Switched off | Three restart; one core for all seven, 10,000/s | Then only their lane is left | A restarted party takes 180,000/s | 180,000/s on four 4-core parties | A burst of 150,000/s on slow cores | Kept? |
|---|---|---|---|---|---|---|
| Nothing | 0, 127 ms | 0, 61 ms | 0, 6 ms | 0, 7 ms | 0, 7 ms | |
| (The old code) | 0, 97 ms | 0, 44 ms | 0, 7 ms | 0, 7 ms | not run | No |
| Due lanes are outside the budget | 0, 45 ms | 0, 38 ms | 24%, 248 ms | 72%, 599 ms | not run | Yes |
| More cores as a lane nears dry | 0, 77 ms | 0, 89 ms | 0.6%, 158 ms | 13%, 584 ms | not run | Yes |
| Resting | 0, 163 ms | 1.2%, 252 ms | 0, 6 ms | 0, 7 ms | not run | Yes |
| Lanes that a coordinator cannot use go first | 0, 142 ms | 1.9%, 288 ms | 0, 7 ms | 0, 7 ms | not run | Yes |
| All draws | 0, 127 ms | 0, 61 ms | 0, 97 ms | 0, 7 ms | 16%, 587 ms | Yes |
| Draws for due lanes | 0, 127 ms | 0, 61 ms | 0, 7 ms | 0, 7 ms | 1.0%, 121 ms | Yes |
| Assuming clients for 2 s after a start | 0, 127 ms | 0, 121 ms | 0, 7 ms | 0, 7 ms | not run | Yes, for `all-forked` above |
| Pacing of draws; job classes; a quarter of the target kept unleased | no change | no change | no change | no change | not run | Yes: the model has no cost for a draw, no priorities and three coordinators |

300,000/s on seven parties was in time in every row. Gone, with no request late for it: `crowding` and its two timers, the urgencies, and the guess of what one core makes. On one shared core the old code's p99 is a quarter lower.

Two wrong guesses:

- We first made a lane due at 2 s. A full lane lasts just over that at the peak, so replacing its spends came out of the budget, and on slow cores the reserve never refilled.
- Draws for due lanes changed nothing in the first four columns, so we deleted them (`9f5463e`). The control experiment then failed: its unprotected build spent too few stored nonces to leak a share. The fifth column is the case that we had left out.

We did not reproduce the dip at the start of overload that was seen at `0270032`, so we cannot say that this removes it. In that code a lane that had just taken load was topped up only by jobs that give way to all signing, until it was nearly empty. Now it is due at once.
