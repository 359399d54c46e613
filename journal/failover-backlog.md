# What else held up a failover

**Stands,** but a window now [rests after a second](one-controller.md), and no outage reopens it. The code is in `internal/host/datagram` and `internal/node/daemon`.

## The problem

After [the first changes](three-failures.md), `machines-lose-power.json` still missed. It ran as written, in turns, on a 32-core AMD EPYC with AVX2. Shares are of the worst 10 s.

| | 40d7f10b | 8f763da9 | Bar |
|---|---|---|---|
| The SDK's first tries | 98.60, 98.51, 97.00% | 99.44, 98.69, 99.40% | 99.7% |
| JSON | 98.42, 98.57, 97.77% | 98.93, 98.72, 99.31% | 99% |
| Unsigned | 11, 12, 12 | 11, 14, 11 | 5 |

## The limit

The far site's calls have least room. These are the milliseconds of the oldest that the fault catches. The limit has free CPU and disks, and today's beats.

| Stage | Limit | Seen at 8f763da9 |
|---|---|---|
| Its age at the fault: a beat, and its lost batch | 66 | About 70 |
| Hearing that the farthest party is silent | 49 to 73 | 85 to 115 |
| The new lane | 70 | 100 to 150 |
| Storing it, 50 ms away | 50 | 58 to 69 |
| In all | 235 to 259 | Over 310 |

So a few such calls are late at best. The bar allows 900 late calls, and every 10 ms that the whole backlog loses makes up to 300 more.

## What the traces showed

| Seen | Change |
|---|---|
| A coordinator kept two threads through its backlog, which came as too few jobs to count as one | An outage, or a batch of hedged or moved requests, brings all threads and exact timers (`Host.Brace`) |
| A stall four seconds earlier had shrunk a window to 677, and calls waited 150 ms at the door | An outage reopens the window |
| Links of 50 and 70 ms resent packets that had no parity. They had carried only heartbeats, and expected a loss of 0.002 to 0.008% where it was 0.1%. | A link also goes by the loss on its process's other distant links |
| A coordinator expected 64 ms when its lane took 80. By reading, the one that noticed last looked the quickest. | The forecast takes a late party for dead, at every sweep. An SDK whose coordinator falters pings its standbys at every tick. |
| The far site stayed for seconds on a lane of 70 ms, beside its own of 50. The lane in use had two allowances, which added up. | It has one |
| By reading: a closed connection had all its kept answers handed over at once, about as many as the calls that moved | Those whose callers have them already wait 250 ms |
| By reading: moved calls could pass for a surge, which held hedges back, and for repeats, which are asked about first | An outage overrides a surge. Calls are not taken for repeats during a failover, or on a new stream. |
| Syncs took 100 to 180 ms while the harness copied the dead nodes' files in order to cut them | It cuts them in place. This mends the harness, and not the product. |

No change was timed by itself, since one comparison takes the whole machine for ten minutes.

## The runs

The first 45 s of the workload, with 6,000 keys, in turns on that machine. Each cell has the late calls at the two faults, and then the seconds of CPU that the host withheld.

| Changes | Before | After |
|---|---|---|
| The forecast, hand-overs and the surge | 2,772, 900 (135); 2,551, 4,052 (40); 2,582, 1,321 (17) | 4,309, 2,232 (87); 1,751, 1,706 (44); 2,172, 915 (2) |
| Those, threads, the window, [stalls](usual-stalls.md) and the harness's cut | 3,790, 2,173 (100); 2,330, 657 (25); 1,674, 1,048 (29) | 1,772, 1,229 (91); 614, 1,732 (2); 468, 888 (1) |

The first row shows no gain. The second's worst windows rose from 98.69, 99.13 and 99.42% to 99.21, 99.42 and 99.70%, but the host was also kinder to it.

Other workloads ran once each, cut short and with 6,000 keys. "After" has the shared loss too, but not the changes for far lanes and new streams.

| Workload, and seconds run | Before | After | Bar |
|---|---|---|---|
| `machines-lose-power --callers-at-sites`, 16 | 98.57% | 99.55% | 99.7% |
| `power-losses`, 20 | 99.14% | 98.99% | 99% |
| `udp-shut`, 14 | 99.43% | 99.18% | 99% |
| `coordinator-restarts`, 30: its two faults | 99.32, 95.52% | 99.51, 97.94% | 99% |
| `bursts`, 26: its first two bursts | 34.2, 67.4% | 90.6, 91.0% | 46% |
| ... the other client during the second | 92.07% | 98.28% | 99% |
| ... answers after 500 ms | 531 | 0 | 0 |
| `retry-storm`, 28: after the storm | 99.04% | 99.36% | 99% |
| `greedy-client`, 16: at the flooded coordinator | 96.99% | 98.30% | 99% |

The host withheld 98 s from the "before" of `bursts` and `coordinator-restarts`, and 21 s from their "after", which may explain much of those gains. In `retry-storm` the harness sent the storm up to 10 s late, so it was half as fierce as written, and twice as long.

## Five unsigned calls is the limit's own mean

A JSON call is [in doubt](bugs/unsigned-id-ends-in-doubt.md) if its coordinator and a signer die between that signer's receipt and the last share. With free CPU, those spans add up to 45 ms for the first fault's three coordinators, and to 80 for the second's. Each has 43 JSON calls a second. That is 5.4 calls a run, so a perfect build would miss the bar of five in about four runs of ten.

## Wrong guesses

- That the second fault is worse because calls take longer to be stored. The first was as often the worse. Storing takes 55 to 75 ms at the far site and 10 to 30 elsewhere, so its mean mostly shows whose calls were late.
- That a failover needs much more CPU. At 45% of the peak, a profile of the 150 ms after the hedge had 11.0 cores busy, against 11.1 before the fault.

## What is left

- A hedged batch still takes 85 to 110 ms on a lane of 70.
- With three machines down, a far call has about 70 ms to spare, so one resend makes it late.
- When coordinators are killed, sessions lose about 140 ms before they send again. Their calls that had been signed then wait for the dead coordinator's time to run out.
- In an overload, a client that keeps to its share still meets the parties' queue of 62 ms, on far lanes.
- We did not try a fix for [the crowd of JSON sessions](own-http1.md#a-crowd-of-json-sessions-can-collapse).
