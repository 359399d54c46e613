# A lighter harness

**Stands in part.** The harness still judges after the load. Its sessions now [find failures for themselves](measuring-sticks.md), and its links have [a process of their own](links-apart.md).

At 30,000 requests a second with real packets and 10,000 connections, the harness took as many cores as the cluster. On a machine with cores to spare
it still sent 1% of the load 59 ms late, so a failed window said little about the product.

## Where the cores went

A profile of `power-losses.json` at `731019e`, on 32 shared cores:

| Part | Cores before | After (`3c1216b`) | Change |
|---|---|---|---|
| Verifying signatures | 2.3 | 0 | After the load |
| Sessions' sending and reading | 2.5 | 1.7 | No goroutine for each request; answers go to an inbox |
| Relaying and searching nodes' messages | 2.1 | 1.9 | Huge pages for the filter of secrets |
| The packet network | 0.9 | 0.9 | |
| All, by the kernel's count | 10.1 | 6.8 | |
| The harness sent 99% within | 59 ms | 5 ms | |
| First four windows | 99.75, 95.57, 97.58, 99.76% | 100, 98.89, 99.97, 100% | |

Reusing the observer's buffers then removed 40% of the garbage, and later runs took 5.3 to 7 cores.

| Option | Outcome |
|---|---|
| Verify on threads of idle priority | Not built. A starved thread holds up Go's collector, and it would still take a core's other hyperthread. |
| Count a signature at once, and verify it later | Not built. An invalid one must be a miss too. |
| **Keep each ended request, and judge it all later** | Kept. They lie outside the heap, up to 2 GiB; past that the oldest are judged meanwhile. |
| Search traffic and file shares after the load | Not built. It is 100 MB a second to keep, for 0.7 cores. |
| Pass whole runs of datagrams through the device | Not built. It would also spare the nodes work that a real network gives them. |
| The load in a process of its own | Not built. A collection takes 50 ms about every 8 s, and made few requests late. |

Most of what is left is system calls, for 70,000 packets and 60,000 socket operations a second.

## The driver's lock

When three coordinators die, 4,300 sessions each took the driver's lock four times. Go's mutex then hands over in turn, and the sender ran up to
110 ms late just when the cluster was being judged. A trace showed 153 s of waiting in 0.9 s. Links now leave errands in the inbox, and whoever holds the lock runs
them (`1e92785`). On a machine at load 90 the sender still ran 60 ms late then.

## Sessions and silence

We assumed that a killed coordinator's connections break at once. Requests sent to one up to 200 ms after the kill all ended together, 450 ms after it.
We take the cause to be that Linux frees a process's memory before it closes its sockets. A paused coordinator's never break.

A real client of a stream goes by heartbeats. So a session now leaves once its request has waited 100 ms at a coordinator that is killed or paused and answers
nobody (`c66630a`). That is kinder than heartbeats in two ways: the coordinator sends none, and no session ever leaves one that is merely slow. The old
connection stays open, so that a second signature from a coordinator that wakes is still caught. On a busy machine the first triple kept 98.0 and 98.9% before
and 97.2 to 98.4% after, so the change is shown to matter only for pauses.

## How many SDKs

| SDKs for 10,000 sessions | Harness cores | The first 10 s, with a triple power loss |
|---|---|---|
| 10,000 | | Out of descriptors |
| 3,334 | 13 | 14.0% (machine at load 200) |
| 500 | 13.3 | 89.4% |
| **70** | 10.6 | 98.98% |

An SDK verifies for itself, and with few calls each sends them singly. `bench/crowd` runs 10,000 in many processes.

## A crowd that connects at once

With 7,500 sessions moving, half of the connections in one 50 ms took over 100 ms to open. Linux doubles a process's table of descriptors on demand, and every new
socket waits meanwhile. The harness crossed 16,384 just then, and a restarted coordinator crosses five sizes. Both now grow the table at their start. The worst
median fell to 25 ms, and that triple made about 6,500 requests late in place of 15,800 (one run each).

## Runs

Every full run is given. Figures are the percent in time in each 10 s window. The safety checks passed in the runs on the shared machine; on the quiet one only
failures were kept, and the last two runs' were cut off. "Withheld" is core-seconds that the quiet machine's host kept from it.

| Workload | Commit | Machine | Windows | Verdict |
|---|---|---|---|---|
| `example-wan` | `4560887` | Quiet | 100, 99.91, 100, 100, 99.86, 100 | Pass |
| `far` | `4560887` | Quiet | 99.09, 99.43, 99.81; with three down 91.99, 93.26 | Pass |
| `freezes` | `29cee78` | Shared | 99.97, 99.99, 100, 100, 99.71, 100, 100 | Pass |
| `clones-race`, `all-forked`, `all-rolled-back`, `replayed-batches` | `4560887` | Shared | | Pass |
| `coordinator-restarts` | `4560887` | Quiet | 100, 99.53, 95.70, 99.94 | **Fail** |
| The same | `9e6393c` | Shared | 99.92, 98.78, 94.94, 99.97 | **Fail** |
| The same | `d91155e` | Quiet | 100, 99.47, 97.80, 99.99 | **Fail** |
| `power-losses` | `4560887` | Quiet, 169 withheld | 76.73, 98.81, 100, 99.55, 99.76, 94.10, 99.97, 100 | **Fail** |
| The same | `93fa93e` | Shared | 100, 98.37, 100, 99.96, 99.91, 97.60, 100, 99.27 | **Fail** |
| The same, and through seven SDKs | `d91155e` | 1,584 and 1,452 withheld | 3 to 49 throughout; 109 and 419 answers after a second | **Fail** |
| `example-wan`, first 20 s | `d91155e` | Quiet, held to 16 cores | 60.04, 79.29 | **Fail** |
| `power-losses` through seven SDKs | `32f51da` | Shared | 100, 99.73, 100, 100, 100, 99.36, 100, 99.84 | Pass |
| `coordinator-restarts` through seven SDKs | `32f51da` | Shared | 100, 99.82, 99.79, 99.98 | Pass |
| `lost-sites` through seven SDKs | Before `6843cb5` | Shared | 99.94, 99.65, 99.89, 94.64, 99.96 | **Fail** |
| The same | `32f51da` | Shared | 100, 99.83, 100, 99.66, 100 | Pass |

"Through seven SDKs" is `--api sdk --connections 1`. The others have default flags, and so 10,000 connections.

**With 10,000 connections, losing three coordinators still misses.** Such sessions hold no standby and never return. So the second triple in both workloads takes three quarters of
them, and the window allows 133 ms of their traffic. Calls in flight take 55 to 90 ms of that. Those sent next wait up to 100 ms, then about 50 ms to connect, and
then for a coordinator whose load has just jumped. **Sixteen cores are too few** for the full rate: the cluster took 9.9 and the harness 5.1.
