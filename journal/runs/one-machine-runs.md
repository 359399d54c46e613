# The runs on one machine

These are the runs behind [the manual's page](../../docs/performance.md). Every run is here, whatever it gave. The page also takes rows from
[counting-the-work.md](../counting-the-work.md#the-table), which predate a few changes to routing, and one from [second-approver.md](../second-approver.md).
The figures that it held before are [at the end](#what-the-page-said-before).

We ran the series at d321ede. The product then changed a little, so we ran it again at 582ca70. Both had 16 cores of a 32-core AMD EPYC guest
with AVX-512, and loopback. Other work shared the machine and its disk. "Load" is the whole machine's load average as a run began.
No safety check failed in any run.

## The peak with AVX2, in turns

This is a separate 32-core machine with AVX2 only. The command is `bin/oncesig-harness run workloads/peak.json --connections 1 --seconds 10`.
The last column is the CPU time that the host withheld during the whole run, set-up included.

| Commit | Cost | CPU; V | p99 | In time | Withheld |
|---|---|---|---|---|---|
| f6f2fef | 2.88 V | 250; 87 µs | 42 ms | 100% | 351 s |
| d321ede | 2.71 V | 251; 93 µs | 131 ms | 100% | 27 s |
| f6f2fef | 3.60 V | 329; 91 µs | Missed | **89.69%** | 320 s |
| d321ede | 3.07 V | 273; 89 µs | Missed | **81.02%** | 321 s |
| f6f2fef | 3.71 V | 333; 90 µs | Missed | **81.38%** | 120 s |
| d321ede | 2.77 V | 221; 80 µs | 41 ms | 100% | 100 s |

In the three failed runs the harness itself sent over 200 ms late. In that of d321ede, 11,873 requests were never signed, and most
refusals said that the cluster was overloaded. The runs that passed cost 2.71 and 2.77 V against 2.88. That is too few runs to claim a gain.

## The peak with AVX-512

Each run lasted 10 s, and kept 100% in time. All but the JSON runs had `--connections 1`.

| Run | Commit | Load | Cost | CPU; V | p50; p99 |
|---|---|---|---|---|---|
| `roofline workloads/peak.json` | d321ede | 21 | 2.17 V | 99; 46 µs | 17; 28 ms |
| | 582ca70 | 71, rising to 276 | 2.22 V | 114; 52 µs | 52; 135 ms. A test sync took 234 ms. |
| `run workloads/peak-three-down.json` | d321ede | 31 | 2.05 V | 114; 56 µs | 18; 30 ms |
| | 582ca70 | 19 | 2.23 V | 93; 42 µs | 16; 27 ms |
| `run workloads/speed/derived.json`, also with three down | d321ede | 26 | 2.18 V | 106; 48 µs | 18; 29 ms |
| | 582ca70 | 15 | 2.26 V | 113; 50 µs | 18; 28 ms |
| `run workloads/peak.json --api json` | d321ede | 29 | 2.97 V | 153; 52 µs | 20; 33 ms |
| | 582ca70 | 16 | 3.09 V | 151; 49 µs | 20; 184 ms. A test sync took 95 ms. |

The two `roofline` runs gave these figures as well. The second one's are of an overloaded machine.

| | d321ede | 582ca70 |
|---|---|---|
| The roofline | 0.58 V | 0.56 V |
| Parties; coordinators | 1.51; 0.66 V | 1.58; 0.63 V |
| Bytes between nodes; written to disk | 2,776; 2,746 | 2,914; 2,735 |
| A caller's CPU at the peak, with SIMD; plain (`--plain`) | 0.78; 0.95 V | 0.67; 0.83 V |
| Its calls a second | 29,828; 29,783 | 28,555; 29,525 |
| Its median | 22; 24 ms | 102; 89 ms |
| Calls a second of 1, 4 and 16 callers that wait for each answer | 280, 815, 1,000 | 189, 645, 317 |

**The plain caller misses its bar of 0.7 V,** which it [just met](../sdk-calls.md#the-callers-cpu) when V was 80 µs. In time it now takes 43 µs, against 56
then. We did not run the two builds in turns, so we cannot say whether the code or the machine made the difference.

`go -C bench/peer run .` gave 27.6 and 28.5 V for go-frost.

## Many connections

The command is `bin/oncesig-harness run workloads/callers/crowd.json --api API`. The last two rows add `coordinator_memory_mib` to the workload.
The pools grew during these runs, so their costs are a little high.

| API | Commit | Load | In time | p99 | Cost | Coordinator's memory |
|---|---|---|---|---|---|---|
| `json` | d321ede | 20 | 100% | 49 ms | 3.21 V | 804 MiB |
| | 582ca70 | 276 | **1.8%** | Missed | 3.76 V | 752 MiB |
| `grpc` | d321ede | 18 | 100% | 52 ms | 4.22 V | 1,032 MiB |
| | 582ca70 | 280 | **40.1%** | Missed | 3.93 V | 995 MiB |
| `stream` | d321ede | 16 | 100% | 45 ms | 3.26 V | 1,074 MiB |
| | 582ca70 | 284 | 100% | 56 ms | 3.07 V | 1,092 MiB |
| `sdk` | d321ede | 13 | 100% | 55 ms | 1.98 V | 672 MiB |
| | 582ca70 | 238 | 100% | 57 ms | 1.87 V | 678 MiB |
| `json`, 512 MiB | 582ca70 | 15 | 100% | 44 ms | 3.47 V | 434 MiB |
| `grpc`, 512 MiB | 582ca70 | 16 | **35.9%** | Missed | 7.25 V | 426 MiB |

In the first two failures, 231,184 and 200,379 of 450,848 attempts had no answer within a second, and 72,085 and 81,639 requests were never signed.
Test syncs took up to 136 and 162 ms, against 9 ms or less in the other runs. The same commit passed by JSON in less memory once the machine was quiet.
So we suspect the machine, but we established no cause, and ran neither again.

The last failure was on a quiet machine. Its 36% is what 0.2.0 kept, since that memory has no room for so many gRPC connections. But **8,821 of
its 204,178 attempts had no answer within a second,** where the old page said that the rest were turned away within one. The five examples that the
harness printed were all sent in the load's first millisecond. We did not find the cause.

## Beside Vault

The command is `go -C bench/vault run . -keys 5000 -duration 5s -rows 10000x1,30000x1,1000x100`, with Vault 2.0.1. The load was 17 for the
first run, and fell from 177 to 96 during the second. Each cell has signatures a second, p50, p99 and CPU for a signature.

| Offered | Commit | Vault | oncesig |
|---|---|---|---|
| 10,000 calls | d321ede | 9,924; 0.6 ms; 7 ms; 483 µs | 9,970; 17 ms; 32 ms; 363 µs |
| | 582ca70 | 10,030; 0.6 ms; 8 ms; 472 µs | 9,958; 17 ms; 40 ms; 282 µs |
| 30,000 calls | d321ede | 25,873; 510 ms; 946 ms; 369 µs | 29,757; 24 ms; 64 ms; 136 µs |
| | 582ca70 | 24,122; 663 ms; unanswered; 398 µs | 29,744; 23 ms; 44 ms; 130 µs |
| 1,000 batches of 100 | d321ede | 99,228; 6 ms; 23 ms; 50 µs | 99,137; 36 ms; 81 ms; 79 µs |
| | 582ca70 | 99,541; 6 ms; 23 ms; 53 µs | 99,640; 44 ms; 128 ms; 80 µs |

## Single calls and operations

The load was 15 to 30 for the first series, and 12 to 96 for the second. The `go test` commands had `GOEXPERIMENT=simd`.

| Command | Measure | d321ede | 582ca70 |
|---|---|---|---|
| `bin/oncesig-harness run workloads/speed/idle.json --connections 1 --seconds 10` | p50; p99 | 2.9; 6.1 ms | 2.4; 4.3 ms |
| `go test ./test/interop -run '^$' -bench Labels -benchtime 10x` | Labels seen; unseen | 32; 38 ms | 33; 37 ms |
| `go test ./test/interop -run '^$' -bench Jobs -benchtime 2000x` | One caller: `Sign`; `SignJob`; the same job again | 2.0; 3.7; 1.0 ms | 2.0; 3.8; 1.0 ms |
| | Calls a second of 256 callers | 14,924; 4,350; 1,602 | 11,413; 4,335; 1,523 |
| `go test ./test/e2e -run OneBackup -v -keys 60000` | Make the keys; export them; restore seven parties | 2.0; 0.12; 1.3 s | 2.0; 0.14; 1.2 s |
| | A wiped party's first signature | 185 ms | 189 ms |
| `go test ./test/e2e -run OneAtATime -v -keys 60000 -peak 30000` | Keys a second; signatures in time | 2,875; 100% | 2,829; 100% |
| | A wiped party has them on disk | 1.51 s | 1.57 s |
| `go test ./test/e2e -run SmallTranscripts -v -keys 60000 -peak 1` | Keys a second; a wiped party has them on disk | Not run | 941; **8.6 s** |
| `go test ./test/e2e -run HandoverAtThePeak -v -keys 60000 -peak 30000` | Handover; worst 10 s; p99 | 2.3 s; 100%; 87 ms | 2.0 s; **98.01%**; 311 ms |
| The same, with `-keys 1000000 -peak 1000` | | 26.3 s; 100%; 45 ms | 21.2 s; 100%; 38 ms |
| `go test ./internal/ops/audit -run '^$' -bench Audit` | Export; verify 100,000 signatures | 115; 140 ms | 76; 116 ms |

The handover's miss was at a load of 30, in the window that begins with the load's cold start. No request failed, and we did not find which seconds
were late. Recovering small transcripts took 5 s on the old page, but that was on 32 cores.

## What the page said before

These figures were of 0.2.0 or earlier, on 32 cores. Those of 0.3.0 are in [measurements.md](measurements.md#one-machine-in-turns).
A row in bold was not measured again, and has left the manual.

| Measure | Old figure |
|---|---|
| A connection for each of 10,000 sessions, by gRPC or JSON | A third more CPU than shared streams |
| Three parties down | An eighth less CPU |
| A new derived key for each request | 14 to 20% more CPU |
| 10,000 connections by JSON, gRPC or streams, with a bearer token | 100% in time; 0.75, 0.9 and 1.0 GiB |
| The same with 512 MiB | JSON 100%; otherwise 36%, and the rest turned away within a second |
| **The 512 MiB case by streams** | As above |
| **10,000 SDK clients, three coordinators** | 100% in three runs; 0.8 GiB |
| **50,000 connections, with 20,000 descriptors** | 20 to 35%, and most of the rest closed with no refusal; 1.3 GiB |
| Vault; oncesig, at 10,000 calls a second | 10,013/s, p50 1 ms, p99 55 ms, 878 µs; 9,979/s, 19 ms, 44 ms, 327 µs |
| At 30,000 | 22,698/s, over 1% unanswered, 768 µs; 29,242/s, p99 190 ms, 232 µs |
| At 1,000 batches of 100 | 99,314/s, p99 34 ms, 78 µs; 93,259/s, over 1% refused or unanswered, 122 µs |
| **One idle call by label, path or Transit, and of 32 bytes to 64 KiB** | 4 to 5 ms, as by ID |
| A JSON batch of known labels; of unseen ones | 37 ms; 43 ms |
| `SignJob` on PostgreSQL | 6 ms |
| Keys made one to a call, at the peak | 1,700 to 2,200 a second |
| A wiped party recovers 60,000 keys | 2 s, or 5 s if each was made alone |
| A succession of 60,000 keys; of 1,000,000 | 2.7 s; 46 s |
| **A signer's disk for each signature, once its message is dropped** | 180 bytes |
| **All seven compressed audit exports, for each signature** | 166 bytes |

## Three sites, at release 0.5.0

These figures are of commit 40d7f10b, unless a row names another. Each row is `bin/oncesig-harness run workloads/NAME.json` on a 32-core AMD EPYC with AVX2, which held all the nodes and the load of 30,000 requests a second. Keys were skewed, and every signature was verified. No run reused a nonce or failed another safety check.

The worst 10 s is the share of the first stream's requests that were signed within 250 ms, in a sliding window. "Withheld" is the CPU time that the machine's host kept from it. Each workload ran once, unless it has three figures.

| Workload | Worst 10 s | p99, ms | Unsigned | Withheld, s | Its bars |
|---|---|---|---|---|---|
| `network/overtaking-retries` | 100% | 131 | 0 | 13 | Met |
| `network/slow-machine` | 99.60% | 170 | 0 | 11 | Met. JSON callers, who stay with the slow machine, had **84.0%** and are not judged. |
| `network/lost-sites`, with `--api sdk` | 99.56% | 188 | 0 | 74 | Met |
| `network/far` | **24.4%** | 426 | 410 | 43 | Met, with 99.83% or more in each fixed 10 s before three parties die. The rest is not judged. |
| `network/machines-freeze` | **98.87%** | 195 | 0 | 36 | Missed 99.7% |
| `network/udp-shut` | **97.02%** | 252 | 0 | 44 | Missed 99%, as did retries with 98.04% |
| `network/machines-lose-power` | **94.87**, **94.85**, **98.10%** | 252, 274, 223 | 27, 16, 16 | 14, 5, 4 | Missed 99.7%, five unsigned, and 99% for retries and JSON |
| `network/power-losses` | **94.19%** | 279 | 3,731 | 15 | Missed 99% at both faults |
| `network/coordinator-restarts` | **88.34%** | 590 | 4,688 | 19 | Missed 99% at both faults |
| `sites/retry-storm` | **52.98%** | Over 1% unsigned | 112,345 | 16 | Missed 99% after the storm, with 80.0%. The harness itself sent 1% of its calls 14 s or more late. |
| The same, at 5d66f4e2 | **41.42%** | Over 1% unsigned | 192,784 | 73 | Missed, with 53.7%. Release 0.4.0 missed too, with 92.0%. The harness was 19 and 17 s late. |
| `sites/greedy-client`, at 5d66f4e2 | **88.48%** | 512 | Most of the flood | 209 | Missed 99% at the flooded coordinator, and overall with 96.2% |
| `network/machines-lose-power`, at 5d66f4e2 | **3.24%** | 12,845 | 1,529 | 213 | Missed every bar. Its first six fixed windows had 98.1% or more, and the last collapsed. |

At b3adf584, the first 50 s of `machines-lose-power` with 6,000 keys kept 99.05 and 99.23% through the SDK, and **98.90** and 99.14% through JSON, with 13 and 12 unsigned. Both runs miss the workload's bars. A third kept **6.92%** while the host withheld 273 s. [The journal](../three-failures.md#the-result) has all three.

The callers of `far`, `power-losses`, `coordinator-restarts` and `retry-storm` hold bare streams, and do not use the SDK. The other workloads of `network` and `sites` were not run at either commit, but for [a shortened `lossy-machine`](../bugs/parity-keeps-uplink-full.md). At 5d66f4e2, `peak` and `peak-three-down` had every request in time, with a p99 of 50 and 45 ms.
