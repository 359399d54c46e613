# The manual's figures at 0.7.0

This is the page on performance as that release had it. Most runs were of 0.6.0.

## Performance on one machine

Here the whole cluster and its load share one virtual machine. [Another page](#performance-across-sites) covers separate machines and sizing. Bold marks a missed promise.

### Method

| | |
|---|---|
| Command | `bin/oncesig-harness run workloads/peak.json --connections 1`, for 7 to 10 s, with pools of two million |
| Machines | A 32-core AMD EPYC with AVX2, and 16 cores of a Xeon with AVX-512. Both hosts had other tenants. |
| The peak | 30,000 requests a second in an open loop, from 10,000 sessions, over seven coordinators and 60,000 keys (Zipf), with 2% retries |
| Network | Loopback |
| Checks | Every signature is verified. "In time" means signed within 250 ms. |
| Cost | The CPU of all parties and coordinators for each signature, making nonces included |

### The peak

On the Xeon, three runs on shared streams cost 234 to 246 µs a signature, which is about seven cores. The median was 30 to 32 ms, and the p99 50 to 55. Every request was in time.

The EPYC's host withheld CPU during two of three runs, which the last column shows.

| Load | Cost, µs | Median, ms | p99 | Cost and p99 when starved |
|---|---|---|---|---|
| Shared streams | 264 | 32 | 51 | 324, 107; 307, 82 |
| The SDK (`--api sdk`) | 251 | 35 | 59 | 321, 99; 348, 124 |
| 10,000 streams | 323 | 35 | 53 | 393, 85; 410, **over 1% unsigned** |
| 10,000 JSON connections (`--api json`) | 312 | 33 | 59 | 352, 76; 389, **283** |
| 1,000 a second, on shared streams | 1,514 | 16 | 25 | 1,689, 26; 1,857, 29 |

One SDK call to an idle cluster takes about 3 ms.

### The hardware's limit

`roofline` in place of `run` [adds the least that the work could cost](../../CONTRIBUTING.md#the-harness). This is one run on the Xeon, where V, the time of one `crypto/ed25519.Verify`, was 82 µs.

| For a signature at the peak | Roofline | Measured |
|---|---|---|
| The parties' CPU | 1.25 V | 1.86 V |
| The coordinators' CPU | 0.41 V | 0.74 V |
| Bytes between nodes, before headers | 2,498 | 2,796 |
| Bytes written to all disks | 1,716 | 4,487 |

A signer syncs about 160 times a second. The SDK takes 0.63 V of its caller's CPU, when built with `GOEXPERIMENT=simd`. One saturated 8-core signer makes 212,000 shares a second, which is 60% of what its cryptography allows (`go run ./bench/signer`).

### Above the peak

The EPYC has held 100,000 a second for a minute on shared streams, with a p99 of 120 ms (`workloads/speed/100k.json`). That is one run; another, which its host starved, kept **74%** in time. Treat that rate as a burst, since it would empty the default pool of nonces in about two minutes. The Xeon's 16 cores hold 40,000 a second while the pool stays full.

### Many coordinators

`scripts/many-coordinators.sh` makes these runs, with 6,000 keys. A hundred coordinators are ready in 5 to 7 s.

| Coordinators | Offered | Parties, µs | Coordinators, µs | In time |
|---|---|---|---|---|
| 3, on the EPYC | 30,000/s | 160 | 53 | Over 99% |
| 30 | 30,000/s | 182 to 199 | 120 to 133 | Over 99% |
| 100, in four starved runs | 30,000/s | 276 to 510 | 288 to 846 | **3 to 86%** |
| 100, on the Xeon | 16,500/s | 263 | 313 | 99.98% |

### Interfaces and messages

In [an earlier build](earlier-figures.md#interfaces-and-messages), messages of 1 KiB cost up to a tenth more than those of 32 bytes, and derived keys up to 15% more. One hot key cost about the same, and a message of 64 KiB took 6 to 7 ms of CPU.

### Beside Vault

`go -C bench/vault run . -keys 5000 -duration 4s -rows 5000x1,50x100,300x100` sends the same [Transit](../../docs/use/signing.md#vault-transits-api) calls to each in turn. This is one run on the Xeon. Vault holds whole keys on one node, in memory. `oncesig dev` also keeps each signature as a job in a file, which limited it to about 10,000 a second. That was 0.6.0's file. [The present one](../job-file.md#the-cost) takes about 15% longer for a full transaction and three times as long for a single job, so expect worse figures than these. [PostgreSQL](../../docs/use/signing.md) takes more.

| Offered each second | Vault: p99, cost | oncesig: p99, cost |
|---|---|---|
| 5,000 calls | 4 ms, 760 µs | 63 ms, 572 µs |
| 50 batches of 100 | 13 ms, 89 µs | 93 ms, 410 µs |
| 300 batches of 100 | 19 ms, 83 µs | **A third are signed**, 441 µs |

### Ten million keys

[These runs](../keys-on-disk.md#ten-million-keys-at-the-peak) of `workloads/speed/uniform-keys.json` had 32 EPYC cores with AVX2, and one disk for all seven parties. Bold figures miss our aims.

| | |
|---|---|
| The peak from a cold cache, within 250 ms | **43 to 49%** in the first 20 s, or **11 to 25%** by label |
| One run of two minutes, by ID | 100% after 30 s; **1.31 times** the CPU of 60,000 keys |
| A killed party is ready | 1 s |
| A wiped party is whole | 45 to 56 s, or **16 s** for 200,000 keys made singly |
| A backup and its check | 31 s, in 223 MiB |

## Performance across sites

This page tests [the fourth promise](../../README.md#promises) over distance and through faults. [performance.md](#performance-on-one-machine) has the figures for one site.

### Three sites on one machine

| | |
|---|---|
| Command | `sudo bin/oncesig-harness run workloads/NAME.json` |
| Machine | One 32-core AMD EPYC with AVX2, on a shared host. It runs all fourteen nodes and the load. |
| Network | Sites of three, two and two machines, with round trips of 20, 50 and 70 ms. `bursts` has four sites. Workloads in `network` use 1,500-byte packets, and lose 0.1% or more. |
| Load | Open loop, at 30,000 requests a second with 2% retries. There are 60,000 keys, of which a few take most calls. |
| Checks | Every signature is verified, and no nonce may be used twice. |

Each figure is one run's share in time, in the worst window that the workload judges. A refusal is a miss, and bold marks a missed bar. Callers are at no distance from the coordinators, except in `bursts` and with `--callers-at-sites`.

| Workload | Fault | In time | Bar |
|---|---|---|---|
| `network/machines-lose-power --callers-at-sites` † | Three machines lose power, twice | **99.48%** | 99.7% |
| `network/machines-freeze --callers-at-sites` ‡ | Three freeze, twice | **0%** | 99.7% |
| `network/slow-machine` | One sends 150 ms late | 99.38% | 99% |
| `network/lossy-machine` | One loses 15% of its packets | 99.98% | 99% |
| `network/lost-sites` | A site freezes, and is later cut off | 99.64% | 99% |
| `network/heavy-loss` | 1% loss, and three parties die | 99.55% | 99% |
| `network/coordinator-restarts` † | Three restart, twice | **98.10%** | 99% |
| `network/bursts` | Another client leaps to 60,000 a second | 99.58%, but **1,211** answers took over 500 ms | 99%, and none |
| `sites/retry-storm` | After a storm, sent at half its rate | 99.98% | 99% |
| `sites/greedy-client` † | Another client floods the coordinator | 99.77% | 99% |

† These were cut short, and had 6,000 keys. ‡ The host withheld 482 s of CPU.

The other workloads have not run on this release. [The journal](sites-runs.md) lists them, and has each run's commit.

### Separate machines

These are virtual machines in the same three sites, on shared hosts that at times withheld half of a machine's CPU. Every run misses our bar of 99% in each 10 s.

| Machines | A second | Fault | Worst 10 s |
|---|---|---|---|
| [Seven with 4 cores](seven-machines-lose-power.md), each with a party and a coordinator | 30,000 | Three lose power | 98.99% and 97.38%, but 28.5% on slower ones |
| [One cell of 8-core signers](cells-on-separate-machines.md), for five minutes | 300,000 | None | 96.9%, and 99.5% in all |
| Three such cells | 500,000 | Three signers lose power | 94.9%, and 98.4% in all |

The cells had two million keys, large packets and no loss. The seven machines lost no signature that had been given, even when all seven lost power.

### What distance allows

A call takes one round among four parties to be signed, and a trip to the two nearest to be stored. With free cores and disks, that takes these times.

| The caller's site | All up | One machine down in each site | Caught by that fault |
|---|---|---|---|
| The one with three machines | 20 ms | 70 ms | 125 ms |
| The middle one | 20 ms | 90 ms | 135 ms |
| The far one | 50 ms | 120 ms | 205 ms |

The Go SDK's calls take one more round trip to those four, to be [ratified](../../docs/design/protocol.md#the-rules): 20 to 50 ms with all up, and up to 70 ms with machines down. They are stored during that trip. The runs above were made without it; [the journal](../ratifying.md#what-it-costs) has its cost. Batching adds up to 24 ms. So the far site has little to spare in a failover, and has most of the late calls.

### Sizing

The rates here are from [release 0.4.0](measurements.md#the-capacity-of-040), so test your own machines.

| For | Use |
|---|---|
| 30,000/s through any three failures | Seven 8-core machines, each with a party and a coordinator; or 4-core signers, with the coordinators on other machines |
| More | A cell of 4-core signers for each 90,000/s, and one to spare. A cell is one process of each party. Cells share nothing while signing, but every coordinator links to every party, and one cell makes all keys. |
| Coordinators | At least two. A core for each 20,000/s on shared streams, or 6,000/s with a connection a session. |
| A signer's memory | 1.5 GiB |
| A signer's disk | See [storage.md](../../docs/operate/routine.md#size) |
| Bandwidth | See [network.md](../../docs/operate/install.md#bandwidth) |
| Placement | Four signers close together give a low median. Any four must be within about 70 ms of each other to fail over inside 250 ms. |

### Known limits

- When three parties return from a power loss, all seven make their reserve of nonces again, which takes CPU from signing.
- When a link begins to lose much of its UDP, calls are late for about a second, until it moves to TCP.
- A call that is refused with `retry` must be sent again soon. If restarts close its stamp first, it is in doubt.
