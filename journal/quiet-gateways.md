# An idle gateway dozes

**Stands.** The code is in `internal/coordinator/tick.go` and `internal/host/loop/beats.go`. It amends [Resting](many-coordinators.md#resting).

## The problem

A gateway with no calls took 0.014 to 0.02 of a core, so a hundred took two cores. The aim was 0.005. Resting had cut the heartbeats, but the process still switched threads 270 to 350 times a second.

| An idle gateway's CPU, before | Share |
|---|---|
| Sleeping and waking, with the runtime's monitor | 45% |
| Reviewing 35 lanes at each tick | 20% |
| Datagrams | 20% |
| Polling files, streams and the load | 7% |

All of it is first touches of cold memory. A review that finds nothing took 130 µs. So the cure is to wake less often, and not to make any one wake cheaper.

Eight timers woke it: the tick (48 ms), the streams' (25), the load's (48), the router's and the collector's (96), the successor's wait (200), and the files' and links' (240).

## The design

- **The tick.** A resting coordinator that is ready, not behind, owes no lease and sees no party overdue ticks every 240 ms. It reviews its lanes only if a beat has come since. A call, a message, a link's change or a party's warning brings the next tick forward to the usual one.
- **The process.** While no machine has set a timer for soon, and no stream awaits a heartbeat, all periodic work off the loop falls on one multiple of 480 ms. The first such timer ends that at once. So no part has to be told that the gateway is idle, and parties, which always tick, never doze.
- **The links.** A rest's beats are 480 ms apart, where they were 240.

Links that carry calls are as before. An idle gateway that is cut off from every party calls itself unready up to 240 ms later than it did. A changed file is seen within 480 ms, where it was 240, and the manual promises a second.

## Each change

Old and new gateways ran side by side in one cell, ten of each, on five cores of a crowded Zen 5. That host's noise moved both by up to a half, so read the ratios.

| Change, each with those above it | Old | New | Ratio | Switches a second |
|---|---|---|---|---|
| The tick and the process doze, at 240 ms | 0.0135 | 0.0071 | 0.53 | 107 |
| Beats at 480 ms; the check of a client's standing keeps its keys | 0.0198 | 0.0098 | 0.49 | 118 |
| No keep-alive between two beats; the process dozes for 480 ms | 0.0202 | 0.0079 | 0.39 | 91 |

The second row gained almost nothing, and a trace of system calls showed why. The links' sweep counted the tick in which a beat left as a quiet one, so a keep-alive took the place of each beat that was saved.

**That misses the aim of 0.005.** What is left is sleeping and waking (37%), datagrams (19%), the review (12%) and polling files (5%). A party that is 14 ms late with a beat rouses every resting gateway, so a busy host wakes them all often.

## A crowd under load

The aims were 4 V for `scripts/many-coordinators.sh 100 1`, and 99% in time with 300. **Both are missed.** These are single runs on a 32-core EPYC guest, of a build that also had votes and the new window. The [switches](quiet-gateways-probes.patch) were not kept. The idle figures are from while the last lanes were being leased and the pools refilled.

| Build | Idle, cores | Parties, µs | Gateways, µs | V | p50, p99, ms | Worst 10 s |
|---|---|---|---|---|---|---|
| 5ab77c87 | 0.0232 | 253 | 254 | 6.03 | 55, 100 | 100% |
| Dozing | 0.0131 | 258 | 242 | 6.44 | 56, 164 | 99.91% |
| And batches 96 ms apart, no forecast unless a party's lateness stands out, and no more threads for a late look at a light load | 0.0171 | 227 | 206 | 5.83 | 78, 150 | 99.99% |
| And callers send every 48 ms, not 16 | 0.0129 | 243 | 274 | 6.28 | 76, 133 | 100% |
| The same with 300 gateways | 0.0079 | | | | | **0%** |

V itself ran from 74 to 84 µs in these, so the first four rows are hardly told apart.

We guessed that a gateway's cost follows its batches. **That was wrong:** half as many batches saved a tenth at most, for 22 ms more. It still switched threads 560 times a second, against 583, to send ten batches. Heartbeats, callers' messages, sweeps and the streams' tick wake it whatever the spacing. In a profile of twelve gateways that were made to act as a crowd, arithmetic was 15%, the scheduler 18%, datagrams 15% and all ranking of lanes about 10%. So the next thing to try is one wake for each beat of a crowd, with sockets and timers left unread between.

With 300, calls were refused from 0.2 s on as if the parties were out of reach. The gateways took 15 to 17 cores and the parties under 5, and the host withheld 124 s. We suspect that seven parties cannot get their share of one machine's cores among 300 processes that leap together, but did not trace it.

## A thousand a second

Four cells ran at once on that guest, each with seven coordinators, which do not rest. 5ab77c87 cost 1,897 µs a signature and the new build 1,999, against an aim of 0.6 of the old. Letting a quiet party narrow to one thread gave 2,006, and 2,021 if a late look did not widen it again. So [that gain](wakes.md#each-change-by-itself) did not show.

## Not built

| Idea | Why not |
|---|---|
| One grid of rests for all processes | A party would hear from hundreds at the same moment. |
| Starting a loop's clock on such a grid | Times that count from a node's start would have been shortened by up to 480 ms. |
| The streams' tick at 24 ms, on the loop's grid | It changes the slack that streams are told, for two wakes in 48 ms. |
| Beats that need no acknowledgement | A third of an idle link's packets, but a second kind of delivery. |
