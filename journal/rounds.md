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

- **Spacing follows the number of senders.** Where a lane's trips take under 24 ms, more than 48 gateways send every 96 ms, in four groups. Five or more send every 24 ms, or every 48 if their batches are tiny. Far lanes, and callers that wait for each answer, are as before.
- **A crowd rests under load.** Replies carry the beats of its lane's members, and the parties warn it of one another's failures. Silence for longer than batches take ends the rest, within 24 to 48 ms. While it rests it reviews its lanes every 192 ms.
- **Callers are read once in 24 ms,** on a timerfd. The streams' tick falls with the process's own, unless a heartbeat is owed.
- **Lateness makes no more work.** A gateway forecasts again only when the set of prompt parties changes, and a light one takes no second thread. A sender counts for 480 ms.
- **Two handshakes compute at once** in a party, and a crowd that wastes them backs off.

If only a crowd's own links fail, it learns so up to 48 ms later than it did. In the simulator, 50 gateways lost three parties, with and without a warning, and no call was late.

## Three hundred that start together

On six cores they never all became ready. Hundreds of handshakes left a party's loop under 3% of its CPU, so its links fell silent and were dialed again. These are single runs.

| | Links made, of 2,100 needed |
|---|---|
| Before | 40,198 in 240 s |
| Dialers back off | 19,694 in 70 s |
| And two handshakes compute at once, of up to four for each coordinator | 3,827 in 50 s |

They were still not ready after 170 s. Unready gateways do not doze, and 300 of them took four of the six cores. Each of a party's 900 connections then tried TCP against UDP, which took 40% of its CPU. That is not mended.
