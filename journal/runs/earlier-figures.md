# The manual's earlier figures

[The page on one machine](../../docs/performance.md) held these until it was measured again.

## Cost with AVX2

These are three runs of 10 s at `c3fd735c`, on a quiet 32-core AMD EPYC without AVX-512. A signer syncs 160 times a second at the peak.

| Load | CPU for a signature, all nodes | Median | p99 |
|---|---|---|---|
| The peak, on shared streams | 230 to 250 µs | 30 to 31 ms | 48 ms |
| The same, through the SDK | 256 to 271 µs | 33 to 35 ms | 58 to 60 ms |
| The same, on 10,000 streams | 286 to 316 µs | 32 to 34 ms | 51 to 52 ms |
| The same, on 10,000 JSON connections | 297 to 307 µs | 32 to 33 ms | 50 ms, and once 98 |
| 8,000 a second | 352 to 381 µs | 19 to 20 ms | 29 to 30 ms |
| 1,000 a second | 1,222 to 1,417 µs | 15 to 16 ms | 24 to 32 ms |

That machine cannot quite hold 100,000 a second for a minute: **91 to 98%** finish within 250 ms on shared streams.

## Interfaces and messages

Each is one run of 5 s at 6,000 a second, or 500 with 64 KiB, on eight cores of a busy Xeon. Runs differ by about 5%.

| µs for a signature | 32 bytes | 1 KiB | One hot key | Derived keys | 64 KiB |
|---|---|---|---|---|---|
| Shared streams | 450 | 460 | 430 | 500 | 6,530 |
| A stream for each session | 480 | 510 | 450 | 540 | 6,680 |
| The SDK | 520 | 570 | 500 | 550 | 6,590 |
| gRPC calls | 520 | 550 | 540 | 570 | 6,190 |
| JSON calls | 460 | 500 | 450 | 530 | 6,670 |
| JSON batches at a gateway | 470 | 500 | 460 | 520 | 6,770 |

Below, a figure that names no commit is of release 0.4.0, which did not wait for a signature to be stored. The journal has [what that costs](../stored-before-given.md#the-cost).

## Method

| | |
|---|---|
| Command | `bin/oncesig-harness run workloads/peak.json --connections 1 --seconds 10`. `roofline` in place of `run` [adds the hardware's limit](../../CONTRIBUTING.md#the-harness). |
| Machine | We ran on 16 cores of an AMD EPYC with AVX-512, while other work shared the machine. Nothing was timed on Arm. |
| Peak load | 30,000 requests a second in an open loop, over seven coordinators and 60,000 keys (Zipf), with 2% retries |
| Sessions | They share one stream to each coordinator, unless a row says otherwise. |
| Network | Loopback has large packets, no loss and no delay, so it is kinder than a real network. |
| Checks | Every signature is verified. Every link passes through the harness, whose delay counts and whose CPU does not. |
| Cost | The CPU of all parties and coordinators for each new signature, refill included. The unit V is one `crypto/ed25519.Verify`, timed in the same run. It was 38 to 62 µs. |
| Ranges | Each covers two to five runs. A lone figure is from one run, or from runs that agreed. |

## Parts of the cost

Over half of the cost at the peak is [arithmetic that the protocol requires](cpu-against-0.5.0.md#where-the-rest-is). A signature takes 2,800 to 2,900 bytes between nodes, before parity and headers, where the roofline is 2,434. For comparison, go-frost v0.3.0-alpha spends 28 V on the arithmetic alone (`go -C bench/peer run .`).

| Part | Measured |
|---|---|
| One saturated 8-core signer (`go run ./bench/signer`) | 510,000 to 570,000 shares a second, which is 49 to 56% of what its cryptography alone allows |
| A caller's own CPU through `Client.Sign`, at the peak | 0.83 to 0.95 V under a plain `go build`, and 0.67 to 0.78 V with `GOEXPERIMENT=simd` |
| A [second approver](../../docs/reference/api.md#signing-without-a-gateway-and-second-approvers) | The cluster's cost changed by -0.4%. With 95% confidence, it rises by under 1.4%. |

## Many connections

`bin/oncesig-harness run workloads/callers/crowd.json --api json` sends 30,000 requests a second over TLS to one coordinator.

| Callers | Within 250 ms | Coordinator's memory |
|---|---|---|
| 10,000 streams | 100% | 1.1 GiB |
| 10,000 sessions that share 70 SDK clients | 100% | 0.7 GiB |
| 10,000 JSON connections | 100% | 0.8 GiB |
| 10,000 gRPC connections | 100% | 1.0 GiB |
| 10,000 JSON connections, with `memory = "512 MiB"` | 100% | 0.4 GiB |
| 10,000 gRPC connections, with the same | **36%**, since it has no [room](../../docs/reference/api.md#limits) for the others. | 0.4 GiB |

On an overloaded machine the JSON and gRPC runs missed, for [a reason in the harness](../bugs/harness-caps-calls-of-a-crowd.md). The JSON run [now collapses](../../docs/guarantees.md#known-issues) on 16 cores, as it does in release 0.5.0.

## Beside Vault

`go -C bench/vault run . -keys 5000 -duration 5s` sends the same [Transit](../../docs/use/signing.md#vault-transits-api) calls to each in turn. Vault 2.0.1 holds whole keys on one node, in memory, with no audit log. oncesig's CPU is that of all its processes. This is the later of two runs.

| Offered each second | Vault: signed, p99, CPU | oncesig: signed, p99, CPU |
|---|---|---|
| 10,000 calls | 10,030/s, 8 ms, 472 µs | 9,958/s, 40 ms, 282 µs |
| 30,000 calls | 24,122/s, over 1% unanswered, 398 µs | 29,744/s, 44 ms, 130 µs |
| 1,000 batches of 100 | 99,541/s, 23 ms, 53 µs | 99,640/s, 128 ms, 80 µs |

At 10,000 a second, Vault's median is 0.6 ms and oncesig's is 17 ms.

## Single calls and operations

The journal gives [the command for each](one-machine-runs.md#single-calls-and-operations).

| Measure | Result |
|---|---|
| One call to an idle cluster | A median of 2.4 to 2.9 ms, and a p99 of 4 to 6 ms |
| A JSON batch of 1,000 by label | 32 to 33 ms, or 37 to 38 ms if the gateway has not seen the labels |
| `SignJob` on PostgreSQL | 3.7 to 3.8 ms |
| 60,000 keys made in bulk | 2 s |
| Keys made one to a call, by 64 callers at the peak | 2,800 to 2,900 a second |
| A wiped party recovers those 60,000 keys | 1.5 to 1.6 s, or 8.6 s if each has a group of its own |
| A [succession](../../docs/operate/moving-keys.md) of 60,000 keys at the peak | 2.0 to 2.3 s. The worst ten seconds kept 100% within 250 ms in one run, and **98.0%** in the other. |
| A succession of 1,000,000 keys, at 1,000 signatures a second | 21 to 26 s |

## Before the final runs

The page held the rest until [the final runs](final-figures.md). A figure is one run of release 0.6.0 or 0.7.0, unless it says "this release", which means a build between 0.7.0 and `408e4cc1`. The machines were a 32-core EPYC with AVX2 and 16 cores of a Xeon with AVX-512. Bold marks a miss.

`bin/oncesig-harness run workloads/peak.json --connections 1`, for 7 to 10 s, with pools of two million. The last column has the EPYC's two other runs, during which its host withheld CPU.

| Load | Cost, µs | Median, ms | p99 | Cost and p99 when starved |
|---|---|---|---|---|
| Shared streams, Xeon, three runs | 234 to 246 | 30 to 32 | 50 to 55 | |
| Shared streams | 264 | 32 | 51 | 324, 107; 307, 82 |
| The SDK (`--api sdk`) | 251 | 35 | 59 | 321, 99; 348, 124 |
| 10,000 streams | 323 | 35 | 53 | 393, 85; 410, **over 1% unsigned** |
| 10,000 JSON connections (`--api json`) | 312 | 33 | 59 | 352, 76; 389, **283** |
| 1,000 a second, in this release, three runs | 1,122 to 1,275 | 33 to 35 | 59 | |

One SDK call to an idle cluster takes about 3 ms. The EPYC has held 100,000 a second for a minute with a p99 of 120 ms, but kept **74%** in time when starved. That rate would empty the default pool in two minutes.

On the Xeon, the parties spend 1.86 V a signature and the coordinators 0.74, against a [roofline](../../CONTRIBUTING.md#the-harness) of 1.25 and 0.41. V is one `crypto/ed25519.Verify`, 82 µs there. Messages of 1 KiB cost up to a tenth more than short ones, derived keys up to 15% more, and a message of 64 KiB 6 to 7 ms, in an earlier build.

With [`--binding bip445`](../../docs/use/bitcoin.md) `--path tr --scale 0.3334`, a Taproot signature took 14.4 to 14.8 V on the EPYC with portable arithmetic, 12.5 with no path, and 17.9 at `0/*/tr`. The vector code has not been timed in a cluster.

### Jobs

`scripts/bench-jobs.sh workloads/speed/jobs-through-kills.json --api json --seconds 30`, in this release. PostgreSQL and its synchronous standby share the EPYC, and names are random. Other rows are 10 s with no fault, and batches take `--connections 1` in place of the API.

| A second | Median, ms | p99 | In time | Nodes' cost, µs | PostgreSQL's |
|---|---|---|---|---|---|
| 30,000 single jobs, while three parties and a gateway are killed | 86 | 178 | 99.89% in the worst 10 s | 397 | 95 |
| The same, on a quiet host twice and then a starved one | 95; 84 | 172; 199 | 99.86%; 99.09%; **87%**; **62%**, and one more miss | Up to 441 | 94 |
| 30,000 single jobs, starved | 211 | | **61%** | 498 | 113 |
| 60,000 in batches | 217 | | **62%** | 323 | 97 |
| 120,000 in batches, three runs | | | 81 to 83% of the 47,000 to 54,000 signed | 285 to 310 | 82 to 90 |
| 30,000 single jobs through 30 gateways | | | **13%** | 1,007 | 172 |
| 3,000 through 100; and through PgBouncer | 137; 126 | **287**; 209 | **98.05%**; 99.84% | 3,700; 3,500 | 1,800; 1,600 |
| 600 single jobs | 74 | 120 | 100% | 3,200 | 815 |

With gateways at three sites, the database at one, and three machines losing power, **56%** were in time.

### Many coordinators, many keys

| Run | In time | Cost |
|---|---|---|
| `scripts/many-coordinators.sh` with 30 | Over 99% | 302 to 332 µs |
| With 100, in this release; p99 135 ms | 100% | 389 µs |
| With 100, in four starved runs | **3 to 86%** | 564 to 1,356 µs |
| With 300, in this release, which the machine cannot carry | **0%** | |
| `workloads/speed/uniform-keys.json --cold-start`, two million keys, by ID or label, in this release | 100% | |
| Ten million, `--cold` | **43 to 49%** in the first 20 s, or **11 to 25%** by label; 100% after 30 s | 1.31 times that of 60,000 keys |

With ten million keys, a killed party is ready in 1 s, a wiped one has every key in 45 to 56 s, and a backup takes 31 s.

### Jobs beside Vault

`scripts/bench-jobs.sh vault -keys 5000 -duration 4s -rows 5000x1,50x100,300x100`, in this release on the EPYC. Vault holds whole keys in one node's memory. oncesig's one gateway keeps jobs in PostgreSQL, which takes 65 µs more.

| Offered each second | Vault: p99, cost | oncesig: p99, cost |
|---|---|---|
| 5,000 calls | 11 ms, 653 µs | 96 ms, 774 µs |
| 50 batches of 100 | 22 ms, 90 µs | 123 ms, 384 µs |
| 300 batches of 100 | 30 ms, 76 µs | **26,500 are signed, mostly late**, 288 µs |

### Across sites

| Workload | Fault | In time | Bar |
|---|---|---|---|
| `network/machines-lose-power --callers-at-sites`, this release | Three machines lose power, twice | **99.03%** | 99.7% |
| `network/machines-freeze --callers-at-sites`, this release | Three freeze, twice | **99.03%** | 99.7% |
| `network/slow-machine` | One sends 150 ms late | 99.38% | 99% |
| `network/lossy-machine` | One loses 15% of its packets | 99.98% | 99% |
| `network/lost-sites` | A site freezes, and is later cut off | 99.64% | 99% |
| `network/heavy-loss` | 1% loss, and three parties die | 99.55% | 99% |
| `network/coordinator-restarts`, this release | Three restart, twice | **95.27%** | 99% |
| `network/bursts` | Another client leaps to 60,000 a second | 99.58%; **1,211** answers over 500 ms | 99%; none |
| `sites/retry-storm` ‡ | After a storm | 100% | 99% |
| `sites/shared-hosts` ‡ | Every node loses 10% of its CPU | 100% | 99% |
| `sites/starved-return` ‡ | After losing 40%, while three return | 100% | 99% |
| `sites/threefold` ‡ | 4.7 times what parties on two cores can sign | **24%** of that | 90% |
| `sites/greedy-client` † | Another client floods | 99.77% | 99% |

† Cut short, with 6,000 keys. ‡ This release, cut short, with 3,000.
