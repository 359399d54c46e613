# One and three cells on separate machines

These runs answer [two questions](../many-cells.md#what-one-machine-cannot-show).

| | |
|---|---|
| Machines | Virtual AMD EPYC with AVX-512 on shared hosts: 8 cores for each signer and each part of the load, and 4 for each coordinator |
| Network | Three sites with round trips of 20, 50 and 70 ms, through tunnels. 60,000-byte packets, and no loss. |
| Load | Shared streams, to coordinators of the caller's site, with 2% retries. There were two million keys on default memory, and one took a third of the calls. It rose over 10 s, which were judged too. |
| Checks | Every signature was verified, and no ID had two. There was no capture, so nonce reuse was not checked. |

| Workload | Commit | In time | Worst sliding 10 s | p50, p99 | Never signed | CPU a signature |
|---|---|---|---|---|---|---|
| `one-cell-300k`, cut to 40 s | 42124be8 | 96.96% | 94.49% | 135 ms, missed | 146,071 of 10.7 million | 131 us, 2.29 V |
| `one-cell-300k`, 310 s | 42124be8 | 99.52% | 96.93% | 130 ms, 225 ms | 22,176 of 91.6 million | 122 us, 2.05 V |
| `three-cells-500k`, 100 s | cfdbd314 | 98.43% | 94.95% | 133 ms, 295 ms | 300,270 of 47.7 million | 136 us, 2.39 V |

**All three miss the workloads' bar,** which is 99% in every 10 s.

## One cell

It signed 300,000 a second for five minutes, and refill kept up. Of 31 fixed windows, 27 had 99% in time. Signers used five of their eight cores, stayed within 1,331 MiB, and made 273 syncs a second.

In the short run, every refusal came from two coordinators whose hosts withheld 37 and 43% of their CPU. **We replaced those two machines before the long run.** In that one, hosts still withheld up to 39% of a machine for half a minute. Its worst window was mostly one load machine's at the far site, which sent 62 ms late; the callers of the other two sites never fell below 98.6%.

So the signers' cores did not run out. A coordinator that loses its CPU takes the delay for a queue at the parties, shrinks its window, and refuses calls. That is read from the code, and we did not trace it.

A signer's profile had 33% in group commitments, 10% in making nonces, 9% in the log and 8% in reading keys from disk. It wrote 400 bytes a signature, messages included, so its 18 GB raised `short_retention` within two minutes.

## Three cells

Three machines of one cell were cut off at 30 s, lost power, and returned at 60 s. The ten fixed windows had 98.54, 97.97, 98.98, **95.04**, 98.42, 97.89, 98.22, 99.39, 99.89 and 99.99% in time.

- The stricken cell's seven coordinators refused about 105,000 calls in all. None moved to another cell. In the fault's window, hosts withheld 1 to 24% of the four survivors' CPU.
- The other 200,000 refusals came from three coordinators of a sound cell, whose hosts withheld up to half of their CPU. That also spoiled the windows before the fault.

A coordinator then left its cell only after two seconds of refusals. [It now shares its calls out](../many-cells.md#cells-carry-each-other).

## Again, with votes

The runs above missed because hosts withheld CPU, and because no call left the stricken cell. Since then the window, the protocol and the choice of cells have changed. One host cannot carry a fifth of the load, so these questions need 56 machines:

1. Does `three-cells-500k` now pass as written?
2. At what rate do three cells stop, and one, and what binds there?

The machines were as above, with 14 for the load, and V = 58 µs. We started 83, and kept those from which least CPU was withheld in a 15 s trial. That said little of later minutes. Every signature was verified, and no ID had two. Each row is one run, in order, on the same keys and disks.

| Load | Build | Most withheld from a signer; a coordinator; a load machine | Worst 10 s | p50, p99 | Never signed | CPU a signature |
|---|---|---|---|---|---|---|
| `three-cells-500k` | d7713af5, with stage timing | 19%; 29%; 32% | **89.9%** | 191 ms, missed | 1,155,275 of 47.7 million | 153 µs, 2.60 V |
| The same | With [near lanes first](../near-lanes-first.md), and calls that spill to other cells | 21%; 27%; 23% | **95.2%** | 123 ms, 287 ms | 67,666 | 149 µs, 2.57 V |
| Rising by 10,000 a second each second, to 1,250,000 | The same | 47%; 16%; 25% | See below | | 17.2 of 70.7 million | 163 µs, 2.83 V |

A last run of `three-cells-500k`, at 2d1e1359, was on 56 other machines, taken as they came. Hosts withheld up to 48% of a signer, 40% of a coordinator and 30% of a load machine over the whole run. **Its worst 10 s had 82.2%,** before the fault. The median was 172 ms, and 487,283 calls were never signed, 10 of them in doubt. Every signature was valid, and no ID had two. **So the workload has never passed.**

### What binds at 500,000

**Withheld CPU.** In the second run the fault cost 6.4% of one second, and the stricken cell's four signers kept 45% of their cores idle. The windows of the fault had 98.8, 99.8 and 99.2% in time. Refusals came from coordinators that had lost 20 to 49% of their CPU. One at the far site, with 43 to 49% withheld, was late with a quarter of its calls for 20 s. That alone is over 1% of the load. The workload's sessions stay with a coordinator that answers, as an SDK's would not. In the worst window, four load machines had 28 to 50% withheld.

### Where three cells stop

| Offered | Signed | In time | The parties' turns were taken, median | Their cores were idle |
|---|---|---|---|---|
| 650,000 to 750,000 | All | 97.4% | 47% | 32% |
| 774,000 | 755,000 | 88% | | |
| 900,000 to 1,000,000 | About 670,000 | 57% | 79% | 28% |
| 1,150,000 to 1,250,000 | About 620,000 | 41% | 80% | 30% |

So **a cell of 8-core signers stops at about 240,000 a second** on these hosts; we did not run one cell alone. What binds first is a party's turn, since its steps run one at a time. The idle cores are less room than they seem, since virtual cores share real ones.

**Beyond that it signs less.** At the top, 38% of the turn's CPU went to signatures that were sent whole, to be voted for or stored, against under 15% at 500,000. Busy parties' beats come late, which coordinators take for stalls, and they then ask every seat to vote. That last step is from reading the code.

## Jobs

One host runs out of cores at 51,000 jobs a second, so it cannot say whether PostgreSQL carries 60,000 or 100,000. The smallest cluster that can has seven signers, seven gateways, a primary, a standby and four load machines.

We ran it once, on one site, with V = 60 µs and batches of jobs. The signers and both databases had 8 cores, and the gateways 4. Hosts withheld up to half of a load machine, and late in the run 29% of the primary. Every signature was valid, and no job had two.

| Offered each second | Signed | In time |
|---|---|---|
| 60,000 | 28,000 to 40,000 | **51%** |
| 100,000 | 51,000 at best, and then 31,000 | **31%** |
| 300,000 | 21,000 | **5%** |
| 60,000 again | 22,000 | **28%** |
| 60,000 in a second load, on the same 2.6 million rows | 13,600 | **14 to 25%** |

**The store binds, sooner than on one host.** Each of a job's two writes took 50 to 70 ms, and signing 40. The primary never used over four cores, and its profile was flat, led by searches of B-trees. It signed less as the table grew. We lost our sample of what its sessions waited for, so the cause is not traced.
