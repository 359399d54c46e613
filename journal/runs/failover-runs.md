# Runs behind the failover decisions

[failover.md](../failover.md) has the decisions, and defines the [aims](../failover.md#the-aims). Failed runs are kept here with the others.

## Two triple power losses

| Commit | How the machines die | Worst window | Longest gap |
|---|---|---|---|
| `505f7a2` | Processes vanish, and the machine answers with resets | 99.49% | 251 ms |
| `505f7a2` | Cut off first, so nothing answers | 99.73% | 186 ms |
| `9e19a30` | Cut off first | 99.66% | 211 ms |
| `189b120` | Cut off first | 99.46% | 152 ms |

## A failure of the test

One run of `too-few` failed its first window with 97.2%, because the cut that was due at 10 s was made at 9.3 s, inside the window. Made no earlier than 10 s, with the workload unchanged, it passed, as it had before.

## Stalls after a power loss on all seven

`too-few` failed its last window on a cell whose quotas were full: 95.99% at `56191d2`, 97.30% at `5b3bd8e` and 97.72% at `0270032`. On a new cell it kept 100% at the last two. Signing stalled for 300 to 500 ms about every 2.1 s.

We suspected `fsync`, behind the rebuilding of the reserves. Probes on the signers saw no sync and no wake-up over 60 ms. But a coordinator's round trips to all seven rose together, and only after the first of four power losses, the one that freed gigabytes of page cache.

So we took two machines with no oncesig, wrote 5 GB on one, cut its power, and timed a one-byte TCP echo. It stalled for 60 to 70 ms at a time, every 2.1 s for 20 s, and otherwise took under 8 ms. The period is that at which Linux reports free pages to its host, which we take to be the cause. With all seven in step, no lane was free of it. The workload is unchanged, and both runs are reported.

## Two sets of machines

The one-cell workloads ran once at `5b3bd8e`, and 40 minutes later on other machines at `0270032`. The only change between them paces the restocking of the reserve and idle lanes.

| | `5b3bd8e` | `0270032` |
|---|---|---|
| All up: p99, worst window, answers after a second | 78 ms, 100%, 0 | 89 ms, 99.52%, 488 |
| Three down: p99, worst window | 123 ms, 100% | 122 ms, 99.58% |
| The same on 2-core signers | 126 ms, 100% | 129 ms, 98.88% |
| Power losses: gap, worst window, answers after a second | 144 ms, 99.90%, 0 | 207 ms, 99.72%, 1 |
| Network faults: worst window | 99.97% | 99.54% |
| A flooded coordinator: answers after a second | 0 | 27,657 |
| A client beside floods: worst window | 99.35% | 97.70% |
| `rising`, 4-core: the worst second once refusals begin | 211,000/s | 99,000/s |
| The same on 2-core signers | 103,000/s | 5,000/s |

We did not separate the commit from the machines. Some things point to the machines. The stalls also came with three parties down, where no reserve is made. The late answers with all up were signatures, not refusals, so the time was lost where no coordinator's deadline counted it. But both sets lost about the same small time to their hosts, and the dip as overload begins came in both `rising` runs of the later commit and in neither of the earlier. Running the two commits side by side would settle it.

For the record, ten minutes at `9e19a30` had a p99 of 91 ms with all up and 131 ms with three down, at 173 and 164 µs a signature.

## A distant standby

The figures are from `bench/standby`, since removed, with standbys 70 ms away. Each is the milliseconds of traffic that took over 250 ms. About 100 are in flight or sent before anyone could know. There were two runs each, on a busy machine.

| Calls a second | Loss | Padding, one frozen | Three | Stripes, one frozen | Three |
|---|---|---|---|---|---|
| 4,300 | 0 | 98; 98 | 162; 166 | 100; 104 | 181; 165 |
| 4,300 | 0.1% | 381; 135 | 264; 192 | 99; 101 | 192; 172 |
| 10,000 | 0 | 130; 137 | 279; 228 | 155; 162 | 310; 302 |
| 10,000 | 0.1% | 1,884; 510 | 1,033; 3,696 | 179; 187 | 385; 306 |

## Each part of the pacer switched off

The table is from the simulator (`refill_test.go`), where jobs queue for a set number of cores, a block takes 8 ms, and each request stands for 128. A cell gives the requests that were late or refused, and the p99 of those signed.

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

## A return on one machine

One run each, of `workloads/network/power-losses.json` with `--api sdk --connections 1`. Figures are the percent in time in each 10 s window.

| Build | Machine | Windows |
|---|---|---|
| e22e368, before | Shared, load 70 to 90 | 85.6, 91.0, 86.1, 0, 0 |
| The rule that was dropped | Shared, load 55 and up | 2.7, 48.5, 73.4, 0, 0 |
| The same | Alone, but its host withheld 281 core-seconds | 100, 99.03, 82.9, 5.0, 33.4, 87.0 |
| The same, `freezes.json` | 394 withheld; late before any fault | 0, 0, 13.6, 95.2 |
| The same, `coordinator-restarts.json` | 630 withheld; late before any fault | 80.1, 10.5, 0 |
| The rule that was kept | Shared, load up to 370; late before any fault | 2.3, 1.7, 52.3, 0, 54.2, 90.4. The load stayed on the old lane until the whole machine stalled. |
| The same, bf42ae6 | Shared, load 50 to 60; late before any fault | 6.7, 57.6, 87.9, 30.0, 0, 0 |
| The same, bf42ae6 | Alone, 173 withheld; late before any fault | 61.4, 80.6, 95.3, 40.1, 93.5, 99.11, 100 |

**No run passed, and none had a machine with cores to spare.** In the last, the load stayed mostly on the old lane, and a party made
50,000 to 135,000 pairs a second. That is the load and the budget, yet the party went from 1.6 cores to 2.3, and round
trips grew again. So the rush is gone, but a return still costs more than this machine had left. The row needs separate machines.

## Traced on separate machines

One run each, on the same machines. Figures are the percent in time in each 10 s window, with the faults' windows in bold.

| Build | Faults | Windows |
|---|---|---|
| 731019e | Three lose power at 5 s and return at 15; three others at 45 and 55 | **99.02**, **94.37**, 99.93, 100, **99.41**, **99.38**, 99.94 |
| 731019e | The first half again | **99.46**, **99.60**, 99.98 |
| Paced leases | The whole again | **99.58**, **99.99**, 99.98, 100, **99.46**, **100**, 99.99 |
| The same, CUBIC | Three freeze at 3 s and thaw at 13; three others at 23 and 33 | **99.71**, **100**, **99.42**, **99.77** |
| c3cce6b, with the new SDK | Three triples in turn, each 10 s after the last came back | **99.82**, **100**, **99.53**, **99.99**, **98.63**, **99.74** |
| 0d50b87 | Eight triples freeze for 2 s, one in each window | 98.70, 99.51, 98.85, 99.33, 99.12, 98.90, 99.64, 98.83 |
| The same, sending nothing to dead parties (16b99c9) | The same | 99.58, 99.50, 98.49, 99.25, 99.54, 99.22, 99.61, 99.12 |

[measurements.md](measurements.md) has the runs of the final code.
