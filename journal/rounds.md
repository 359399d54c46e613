# A crowd takes turns, and rests between them

**Stands.** The code is in `internal/coordinator/flight/{clock,rest}.go`. It amends [Many coordinators](many-coordinators.md) and [An idle gateway dozes](quiet-gateways.md).

## The problem

A hundred gateways cost 6.1 to 6.4 V a signature at the peak, against an aim of 4. Three hundred signed nothing.

## The collapse

This is `scripts/many-coordinators.sh 300 1` at `d7713af5`, on a 32-core EPYC guest, by the kernel's `schedstat` for every thread.

| In each of the load's first five seconds | Running, cores | Waiting for a core, threads |
|---|---|---|
| Gateways | 19 to 22 | 147 to 178 |
| Parties | 4.3 to 5.9 | 19 to 29 |

**A gateway's cost hardly depended on its calls.** It took 0.074 of a core for 300 a second, and 0.065 to 0.075 while it signed none. So 300 wanted 21 cores and their parties about 14. The kernel shares cores by thread, so each thread of a party ran for a fifth of the time that it could have.

These then fed the shortage:

- Heartbeats came late, so each gateway ranked all its lanes twice every 4 ms.
- Its look at the load came late, so it took a second thread.
- A sender counted for only 96 ms. Gateways that were held up dropped out of the crowd, and the rest sent more often.
- Links went over to TCP 2,952 times and broke 981 times, counting the start. Each break costs handshakes, and burns leases.

## Where a gateway's time goes

Twenty gateways were made to act as a hundred, at 300 calls a second each, with batches 96 ms apart and nothing else changed. They took 0.064 of a core and switched threads 490 times a second. This is by `perf`, with AVX2.

| Work | Share |
|---|---|
| Curve arithmetic | 25% |
| Sleeping and waking, with the runtime's monitor | 21% |
| The public API | 21%, of which a fifth answers the harness's probes of a silent gateway |
| Datagrams | 14% |
| Ticks, and their review of 35 lanes | 7% |
| Other steps | 12% |

A trace of 125 ms had 52 wakes: 14 for links, 12 for callers, 14 for timers of the runtime's, and 12 for the monitor, which each such timer wakes twice. We had expected links to be most of them.

## The design

- **Spacing follows the number of senders.** Where a lane's trips take under 24 ms, more than 48 gateways send every 96 ms, in four groups. More than 16 send every 48 ms, and so do five or more whose batches are tiny, if every party is near. Far lanes, and callers that wait for each answer, are as before.
- **A crowd rests under load.** Replies carry the beats of its lane's members, and the parties warn it of one another's failures. Silence for longer than batches take ends the rest, within 24 to 48 ms. While it rests it reviews its lanes every 192 ms.
- **Callers are read once in 24 ms,** on a timerfd. The streams' tick falls with the process's own, unless a heartbeat is owed.
- **Lateness makes no more work.** A gateway forecasts again only when the set of prompt parties changes, and a light one takes no second thread. A sender counts for 480 ms.
- **Two handshakes compute at once** in a party, and a crowd that wastes them backs off.

If only a crowd's own links fail, it learns so up to 48 ms later than it did. In the simulator, 50 gateways lost three parties, with and without a warning, and no call was late.

## The result

**Only the collapse's cause is known. None of the aims is met.** These are from a 32-core EPYC guest with AVX2, with no tap in the path. The new build also has this release's other changes, and had the 24 ms that was not kept.

| Three runs of 9 s each, in turns | `5ab77c87` | New | Ratio of medians | Aim |
|---|---|---|---|---|
| 1,000 a second, µs | 1,793, 1,496, 1,478 | 1,275, 1,131, 1,122 | 0.76 | 0.6 |
| Its p50, p99, ms | 15 to 16, 24 to 26 | 33 to 35, 58 to 59 | | |
| The peak on shared streams, µs | 327, 250, 242 | 260, 236, 247 | 0.99 | 0.87 |
| Its p50, p99, ms | 31 to 40, 46 to 73 | 37 to 39, 61 to 62 | | |

So a light load pays 18 ms of its median for a quarter of its CPU.

| Gateways at the peak, one run each | Parties, µs | Gateways, µs | V | p50, p99, ms | Worst 10 s |
|---|---|---|---|---|---|
| 100, `d7713af5` | 269 | 247 | 6.11 | 63, 110 | 100% |
| 100, batches and beats 96 ms apart, and no quick looks at late parties | 237 | 210 | 5.05 | 78, 135 | 100% |
| 100, as built, in another benchmark | 207 | 182 | 5.13 | 78, 135 | 100% |
| 300, `d7713af5` | | | | 242 signed a second | **0%** |
| 300, as the second row | | | | 3,753 | **0%** |
| 300, as built, while the host withheld 479 s | | | | 455 | **0%** |

In the same runs an idle gateway took 0.0047 to 0.0090 of a core, against an aim of 0.005. Nothing here was meant to change that.

Side by side in one cell, a gateway as built took 0.70 of an old one's CPU at 300 calls a second, and 0.62 at 100. By profiles scaled to their arithmetic, the reading, the streams' tick and the forecasts together gave about a tenth, and took switches from 490 a second to 310. The rest under load was not measured alone.

## Not kept

| Attempt | Measured | Why not |
|---|---|---|
| Batches 24 ms apart at the peak ([patch](rounds-24ms.patch)) | The table above | No gain showed, for 7 ms of the median and 15 of the p99. |
| Sockets left unread between beats | Not built. Links were 14 of 52 wakes. | Round trips and lateness would need the kernel's times of arrival. |
| Reading a light coordinator's callers on the beat | Not built. By count, 143 wakes a second become 42. | Callers that wait for each answer could never be told apart again. |
| Beats that need no acknowledgement | Not built. By count 2% | They are also what finds a dead path. |

## What stands in the way

- **At 300, the troubled state.** A gateway that hears a late party ends its rest, and looks again every 4 ms while a batch is out. In the last run each still took 0.054 to 0.072 of a core, against about 0.04 at rest, and 90 to 127 threads waited for a core. That is what keeps the parties late. Without the quick looks it took 0.052 to 0.055. The next thing to try is a crowd that stays at rest when warned, and polls the parties once a round. It has not been tried with the parties on cores of their own.
- **At 100, cold wakes.** A round of 96 ms still has about 28 switches, and 160 µs of CPU for each. The parties alone take 2.7 V.
- **At the peak, arithmetic.** With AVX2 it is about 55% of all CPU. Threads' sleeping and waking is 6%, the log's writes and syncs 3%, seals 2% and unpacking points 2%. So each row of the old ranked list is worth 1 to 3%, and none was built.
- **At 1,000 a second, heartbeats.** By count they are now over half of the packets, and fewer would slow the detection of failures.

## Three hundred that start together

On six cores they never all became ready. Hundreds of handshakes left a party's loop under 3% of its CPU, so its links fell silent and were dialed again. These are single runs.

| | Links made, of 2,100 needed |
|---|---|
| Before | 40,198 in 240 s |
| Dialers back off | 19,694 in 70 s |
| And two handshakes compute at once, of up to four for each coordinator | 3,827 in 50 s |

They were still not ready after 170 s. Unready gateways do not doze, and 300 of them took four of the six cores. Each of a party's 900 connections then tried TCP against UDP, which took 40% of its CPU. That is not mended.
