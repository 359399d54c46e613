# The limits of 0.9.0

## The question

Past its limit, does the system refuse promptly, stay within its memory, lose nothing, and recover by itself? Five loads missed, collapsed or timed out on one 32-core machine, where the nodes, the database and the load take cores from each other. So one machine cannot say whether the product or the host gave way.

| Load | The smallest cluster that answers |
|---|---|
| Half an hour at the peak | Seven 8-core machines, as the manual sizes them, and one for the load |
| Ten million cold keys | The same, so that each party has a disk and a cache of its own |
| 300 gateways; jobs through 30; twenty million rows beside a prune | Seven 4-core signers, five machines of gateways, a primary, a standby, and one for the load |
| `three-cells-500k` | 21 signers, 21 coordinators, and the load's machines |
| `machines-lose-power` | Seven 4-core machines in three sites, and one for the load at each |

The coordinators' limit, the path of a job and the parties' memory changed after the first runs. So the half hour, the 300 gateways and the jobs through 30 ran again, on clusters of the same sizes.

## The answer

| Load | Result | Past the limit |
|---|---|---|
| Half an hour at the peak | **Missed twice:** 98.8% and 94.5% in the worst five minutes, and some answers took over a second. A party took at most 1,188 MiB. | With full disks it refused, and signed again within a second of having room. |
| Ten million cold keys | 100% by ID; **96%** by label in the first 30 s | On disks of 3,000 operations a second it refused for 112 s, and recovered under the load. |
| 300 gateways | 99.98%; **88%** with a later build on busier hosts | At six times the peak it signed 79,000 or 61,000 a second, and refused the rest within a second. Straight after, it kept 99.97% or **84%**. |
| Jobs through 30 gateways | **68%** in batches with no standby. With one, and a later build, **16%**, and **73%** at 9,000 a second. | Refusals, but some answers took over a second at a leap from idle |
| Twenty million rows | About 3,000 a second fit, and **under 4%** of those were in time beside a prune | Refusals within a second, but **it signs under half of what it could** |
| `three-cells-500k` | **87%** in the worst 10 s, on hosts that withheld much CPU | Offered a million a second, it refused within a second and kept within its memory. Half the load then had **94%**. |
| `machines-lose-power` on 4 cores | **13% and 16%** in the worst 10 s | It recovered, and lost no signature. **8,333 and 16,096 IDs were in doubt** at the end. |

No run gave an invalid signature, or two for one ID or job. Only the first load was captured, so only there was nonce reuse checked. Two bugs are fixed: [a coordinator that makes keys passed its memory](../bugs/making-keys-passes-coordinators-memory.md), and [a prune made jobs late](../bugs/prune-makes-jobs-late.md).

## The machines

They were virtual AMD EPYCs with AVX-512 and 4 GiB a core, on shared hosts, where V was 63 to 78 µs. Traffic went through tunnels that take CPU, with a round trip of 2 to 4 ms inside a site. The first five loads ran at the same time, on machines of their own. Every run used [the harness's steps for separate machines](../../CONTRIBUTING.md#the-harness), with `--connections 1` but for the half hour. The build is `e1e0f713` unless a row names another. Each row is one run, in the order made. No workload or bar was changed, though `--scale` and `--seconds` were given where a row says so, and `uniform-keys` had ten million keys.

## Half an hour

`speed/30-minutes.json`, with 10,000 connections. Each of seven 8-core machines had a party, a coordinator and 24 GB of disk.

| Run | In time | Answers after 1 s | Most memory, party; coordinator | Other |
|---|---|---|---|---|
| As written | **98.80%**, then 100% five times; p99 101 ms | **9,131** of 55 million | 1,188 MiB; 820 | All signed. 216 million shares, each under its own commitment. 283 µs a signature. |
| 100 s, while another program fills every disk | No result | | | The taps ended on the full disks, and took their nodes with them. That is mended. |
| 120 s, with room taken from 10 s to 80 s | None meanwhile; 93.9% in the next 10 s, then 100% | **56**, as the room went | 603 MiB; 744 | The refusal named the cause and the remedy. None in doubt. |
| As written, with `3e67a9e0`, on other machines | 99.97, 99.94, **98.38, 97.45,** 99.87, **94.54%**; p99 377 ms | **61,741** | 1,188 MiB; 969 | 6,258 never signed, and none in doubt. No nonce was reused. 310 µs a signature. |

The first run's late calls came in spells of up to five seconds, nearly all in the first five minutes. In the worst 10 s the coordinators' own timing was as usual, and at the two spells that we looked at, nodes logged only their usual checkpoints. The harness sent late too, and hosts withheld up to half of a machine. So we suspect the tunnels or the load's machine, **but did not show it.** Four parties reached the limit of their disks near the end, and went on signing.

In the last run we also watched the load's machine. Its three largest spells, with 607,000 of the 881,000 late calls, each came while the host withheld two to four of its eight cores, and while it retransmitted up to 11,000 segments a second. The coordinators' own p99 was longer too, and hosts withheld up to two thirds of a signer's machine. Each spell ended by itself.

## Ten million keys

Seven 8-core machines made the keys in 590 s, and each party held 10 GB. The load was `speed/uniform-keys.json`.

| Run | In time | p99, ms | Most memory of a party |
|---|---|---|---|
| Parties killed and their cache dropped. They were ready in 1.7 to 3.0 s. | 100% | 61 | 1,012 MiB |
| The cache dropped under running parties; 60 s | 100% | 77 | 1,189 |
| The same, by label | **95.95%**, then 100%. All the misses were in the first 3.4 s. | | 1,273 |
| The same, by ID, on disks held to 3,000 operations a second; 120 s | **4 to 12%** for 110 s, then 92% | | 1,331 |
| One party is wiped under the load. It was ready in 65 s, and had every signature in 96 s. | 100% | 59 | 1,086, for that one |

Every attempt was answered within a second. The guests' hosts may have cached the disks, which is why we also held them back.

## 300 gateways

Seven 4-core signers served 60 gateways on each of five 8-core machines, with `cores = 1` and `memory = "192 MiB"`. The load was `speed/many-coordinators.json`.

| Run | Signed a second | Worst 10 s | Never signed |
|---|---|---|---|
| As written; p99 176 ms; 11.3 V | 29,834 | 99.98% | 0 |
| `--scale 3` | 83,449 | 62.8% | 117,739 |
| `--scale 6` | 79,464 | 26.3% | 1,986,553 |
| As written, straight after | 29,825 | 99.97% | 0 |
| Three parties are killed for 6 s | 29,636 | **75.9%** | 4,076 |
| Begun 4 s after 240 gateways were restarted | 29,737 | **98.87%** | 1,684 |

Every attempt was answered within a second, and none ended in doubt. Parties stayed within 1,265 MiB. Of the 120 gateways that we looked at, all stayed within 174 MiB but the one that had made the keys, which reached **250**. In the last run 958 calls got "too few parties are reachable" while every link was up. We suppose that those gateways had no nonces leased yet.

These runs are of `3e67a9e0`, on other machines. The load's machine was replaced after the first three.

| Run | Most withheld from a signer; gateways' machine; the load's | Signed a second | Worst 10 s | Never signed |
|---|---|---|---|---|
| As written. The harness sent up to 0.5 s late. | 35%; 28%; 39% | 29,568 | **65.0%** | 3,331 |
| `--scale 6`. It sent up to 23 s late, and one answer took over a second. | 8%; 19%; 23% | 56,231 | 0% | 861,185 |
| As written, straight after. It sent up to 0.3 s late. | 18%; 10%; 43% | 29,744 | **64.3%** | 0 |
| As written; 11.5 V | 43%; 38%; little | 29,699 | **88.2%** | 664 |
| `--scale 6` | 55%; 14%; little | 60,920 | 22.9% | 2,364,923 |
| As written, straight after | 43%; 20%; little | 29,396 | **83.5%** | 6,074 |

No gateway passed 182 MiB, the one that made the keys included. **The two builds did not run in turns, so these runs do not tell a regression from busier hosts.** In the first run of `e1e0f713`, no machine lost over 16%.

## Jobs through 30 gateways

The same signers served 30 gateways, and PostgreSQL 15 had 8 cores of its own. The load was 15 to 30 s of `peak.json`. "Two polls" is a trial build in which a job is also witnessed before it is signed, as in this release. "Company" adds [a patch](limits-of-0.9.0-company.patch) that was not kept.

| Standby | Build | Offered a second | Signed | In time, in each 10 s | Answers after 1 s |
|---|---|---|---|---|---|
| No | | 30,000 in batches | 22,940 | **66, 66, 72%** | **541** |
| No | | 120,000 | 20,517 | 12, 14% | **247** |
| No | | 30,000 | 22,882 | **70, 66%** | 0 |
| No | Twice more, while PostgreSQL was sampled | 30,000 | 21,746; 24,217 | **46%; 69%** in the worst | 0 |
| Yes | Two polls; two runs, in turns with the next row | 30,000 | 12,879; 10,624 | **24, 27%; 18, 19%** | 0 |
| Yes | Company | 30,000 | 16,557; 12,521 | **16, 19%; 6, 12%** | 0 |
| Yes | | 9,000 | 8,428 | **64, 90%** | 0 |
| Yes | Two polls | 9,000 | 8,686 | **54, 88%** | 0 |
| Yes | Company | 9,000 | 8,059 | **65, 85%** | 0 |
| Yes | | 30,000 single jobs, on 10,000 TLS connections | 2,474 | **0%** | **342,529** |
| Yes | Company, after a restart of PostgreSQL | 9,000 | | **73%**, 99.3%, 99.95% | |
| Yes | | 30,000 single jobs, on 60 HTTP/2 connections | 8,027 | **2, 12, 15%** | **311,796** |
| Yes | `3e67a9e0`, on other machines, with a starved load | 9,000 | 8,933 | **63, 70, 59%** | 0 |
| Yes | The same | 30,000 | 21,061 | **10, 11, 15%** | **653** |
| Yes | The same | 120,000 | 29,355 | 0% | **12,503** |
| Yes | The same, straight after | 9,000 | 8,668 | **77, 41, 47%** | 0 |
| Yes | `3e67a9e0`, with another machine for the load | 9,000 | 8,832 | **82, 88, 73%** | 0 |
| Yes | The same | 30,000 | 12,267 | **24, 16, 33%** | 0 |

**The database's CPU binds.** It was 55 to 77% busy, with up to 35 processes ready to run, and took about 280 µs a job. The gateways made 540 to 1,020 transactions a second, and no one statement stood out. Before `3e67a9e0`, every row with a standby began seconds after a restart of the gateways, or of PostgreSQL where it says so. With `3e67a9e0` the median at 9,000 a second is 207 ms, of which the two polls take 76, so such a crowd has little time to spare.

The two rows of single jobs say little of the product: the load's machine sent up to 3.8 s and 0.8 s late. The gateways' own timing stayed under a second. We did not trace where the other calls waited.

## Twenty million rows

SQL filled the table, twins included, in nine minutes and 17 GB. Two of its indexes were in RAM. Seven gateways sent batches of jobs with random names. PostgreSQL had `shared_buffers = 8GB`, `max_wal_size = 5GB` and a synchronous standby, to which the tunnel carried about 75 to 130 MB a second.

| Build | Offered a second | Signed | In time, in each 10 s |
|---|---|---|---|
| | 30,000; two runs | 3,477; 6,022 | **7 to 14%; 14%** in the worst |
| | 6,000 | 4,976 | **89, 16%** |
| | 12,000; 18,000; 30,000 | 3,068; 4,505; 4,928 | **17 to 22%; 19 to 22%; 12 to 15%** |
| The same, restarted | 30,000 | 4,319 | **9%** in the worst |
| With room for at least 600 jobs at each gateway | 30,000 | 9,967 | **1%** in the worst |
| With 60 ms more in a job's trips | 30,000 | 9,779 | **14%** in the worst |
| Two polls | 30,000 | 4,468 | **14, 8%** |
| Company, at half its allowance; and whole | 30,000 | 4,222; 7,266 | **8, 12%; 9, 17%** |
| Company, with a prune from 30 s | 3,000 | 1,407 | 99.5, **75, 96%**; then **0.1 to 3.8%** |
| The same, with the prune still running | 3,000 | | Two thirds were refused |
| The same, just after that prune; with the mended one from 20 s | 3,000 | | **22, 18%**; then **12, 56, 57, 57, 53%** |
| The two prunes [in turns](../bugs/prune-makes-jobs-late.md) | 1,000 | | 92 to 99.5% beside the mended one; **18 to 44%** beside the other |

**The log binds.** A job changes four random pages of indexes, and PostgreSQL logs each whole at its first change after a checkpoint. That was 9 KB a job on average, and more just after a checkpoint, which under a prune came every 30 s. The server's CPU was two thirds idle. We did not try `wal_compression`, or a larger `max_wal_size`. No prune ran to its end: 1.6 million rows were pruned, and the mended one would need about two hours.

**An overload gets under half of what this store can sign.** A job's waits for company come to more than the gateway's limit aims for, so that limit stays near its least. The patch counts those waits as trips. It signed 18 to 63% more, but through 30 gateways fewer of them were in time, so it was left out. All these runs are noisy.

## Three cells

`network/three-cells-500k.json` ran on 21 signers of 8 cores, 21 coordinators of 4, and 14 machines for the load, taken as they came. The build was `f5f328da`. Making two million keys took 183 s. The stricken signers were cut off and killed, but kept their unsynced writes.

| Run | Signed a second | In time, in each 10 s | Worst 10 s | Never signed | Most memory, party; coordinator |
|---|---|---|---|---|---|
| As written; median 152 ms; 2.5 V | 468,574 | 89 to 95% | **86.7%** | 803,513 of 47.7 million | 1,333 MiB; 872 |
| `--scale 2 --seconds 40`, with no fault | 569,020 | 66, 41, 42, 43% | 39.9% | 12.6 of 35.5 million | The same |
| `--scale 0.5 --seconds 30`, straight after | 210,813 | 97, 96, 96% | **94.2%** | 9,643 of 6.4 million | The same |

Every attempt was answered within a second, and none ended in doubt. **The workload has still never passed,** and the fault hardly shows in it. Hosts withheld 55% of one coordinator at the far site for the whole run, and up to 41% of a load machine. That site's callers kept 68 to 77% in their worst 10 s, and the others 87 to 98%. In the last run hosts withheld half of a coordinator, and about 40% of two signers.

## Seven small machines

`network/machines-lose-power.json`, with callers at their sites, 1,500-byte packets, 0.1% loss and real power losses. The build was `329194f3` with the two fixes above. The machine that had lost most CPU in the first run was replaced before the second.

| Most withheld from a signer | All calls in time, in each 10 s | The SDK's worst 10 s | Never signed; in doubt | Answers after 1 s | Not given again at once |
|---|---|---|---|---|---|
| 58% | 98, 97, 45, 82, 29, 52, 99.97% | **13.0%** | **20,414; 8,333** | **8** | **453** of 254,969 |
| 33% | 95, 90, 51, 82, 20, 38, 94% | **15.9%** | **17,001; 16,096** | 0 | **69** of 267,115 |

Every signature from around a power loss was given when it was asked for a few at a time, so none was lost. Parties stayed within 605 MiB. The second failure comes while the first three are still making nonces, and is much the worse. In the second run the IDs in doubt had been refused at the first return, and were not sent again until the second failure had taken three of their parties. In the first, some refusals after the load named up to six parties as unheard while all were up, and busy with the harness's repeats.
