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
