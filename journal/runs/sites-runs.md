# The runs behind the page on sites

Each workload ran once on each of two commits, in turns, on a 32-core AMD EPYC with AVX2. "Before" is 42124be8. "After" has the fixes for [floods](../bugs/flood-makes-others-late.md) and [far coordinators](../bugs/far-coordinator-seems-near.md). One pair shows neither a gain nor a loss, unless it is large.

## As written

Each cell has the worst window's share in time, and then the seconds of CPU that the host withheld.

| Workload | Before | After | At |
|---|---|---|---|
| `slow-machine` | **0%** (387) | 99.38% (137) | d977eb91 |
| `lossy-machine` | 99.998% (50) | 99.98% (33) | d977eb91 |
| `lost-sites` | **98.96%** (3) | 99.64% (3) | d977eb91 |
| `heavy-loss` | 99.74% (3) | 99.55% (6) | d977eb91 |
| `machines-freeze --callers-at-sites` | **Did not end** in 160 s (1,135) | **0%** (482) | 0eef1d27 |
| `bursts`: its three bursts | **5.6, 40.9, 8.3%** (201) | 70.2, 92.5, 68.2% (20) | 0eef1d27 |
| ... the other client during the second | **71.66%** | 99.58% | |
| ... answers after 500 ms | **15,907** | **1,211** | |
| `retry-storm`: after the storm | 99.41% (5) | 99.98% (3) | 0eef1d27 |

- The first run of `slow-machine` was starved: the harness itself sent up to a second late.
- So was `machines-freeze`, where three quarters of the late calls waited longest in the harness. It has no quiet run here.
- In `retry-storm` the harness fell 10 s behind, so the storm was half as fierce as written, and twice as long.
- `lost-sites` has one client and no SDK, so neither fix explains its gain, and it may miss again. It left 435 and 452 calls unsigned, which its callers did not send again.

## Cut short, with 6,000 keys

"After" is 91b7ec18, and the host withheld under 2 s from each run.

| Workload, and seconds run | Before | After |
|---|---|---|
| `machines-lose-power --callers-at-sites`, 52 | **99.56%**, **7** unsigned | **99.48%**, **8** unsigned |
| `coordinator-restarts`, 30: its two faults | 99.69, **97.82%** | 99.72, **98.10%** |
| `bursts`, 23: its first two bursts | **37.7**, 86.2% | 80.1, 96.0% |
| ... the other client during the second | **97.50%** | 99.40% |
| ... answers after 500 ms | **728** | 0 |
| `greedy-client`, 14: at the flooded coordinator | **98.90%** | 99.77% |

All the unsigned calls came through JSON. [Five is that fault's own mean](../failover-backlog.md#five-unsigned-calls-is-the-limits-own-mean). In `greedy-client` the harness sent 1% of the calls over 0.7 s late.

## Not run

- In `network`: `far`, `freezes`, `loss`, `overtaking-retries`, `power-losses`, `slow-disks`, `steady` and `udp-shut`.
- In `sites`: `greedy-coordinator`, `lost-machine`, `network-faults`, the three of `overload`, `process-faults`, `rising`, `steady`, `three-down` and `too-few`.
- Those that need separate machines: `capacity`, `one-cell-300k`, `three-cells-500k`, `cells-changing` and `eight-cells`.

[Shorter runs of an earlier build](../failover-backlog.md#the-runs) gave `power-losses` **98.99%** and `udp-shut` 99.18%.
