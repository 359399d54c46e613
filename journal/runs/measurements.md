# The measurements of 0.4.0

Every figure is one run. The runs that led to each change are in [staying-home.md](../staying-home.md), [failing-sooner.md](../failing-sooner.md), [full-results.md](../full-results.md) and [balancer.md](../balancer.md), and CPU is in [counting-the-work.md](../counting-the-work.md). Those of [0.3.0](#the-measurements-of-030) and [0.2.0](#the-measurements-of-020) follow.

## The method for 0.4.0

This release did not wait for a signature to be stored. Another page has [what that costs](../stored-before-given.md#the-cost).

| | |
|---|---|
| Machines | Seven, each with a party and a coordinator, in sites of three, two and two. They are AMD EPYC on shared hosts, where V was 67 to 74 µs. Network tunnels take about one core of each machine, and the host at times takes nearly two more. |
| Network | 1,500-byte packets, 0.1% loss, CUBIC. Round trips of 20, 50 and 70 ms. |
| Load | Open loop, 30,000 requests a second from about 200 SDK clients, and a few hundred through JSON. 60,000 keys (Zipf), 32 to 900 bytes, 2% retries. |
| Command | [The harness's many-machine mode](../../CONTRIBUTING.md#the-harness), with faults made from outside |
| Checks | Every signature is verified, and no ID may get two. These runs did not record the parties' shares; the [independent check](promise-runs.md) looks for reused nonces. |

"Worst window" is the share of requests signed within 250 ms in the worst sliding 10 s. A refusal is a miss. Each figure is one run, and bold marks a figure under the promised 99%.

## The peak with 0.4.0

With no fault, the median is 70 ms and the p99 115. With faults the median is up to 115 ms. The table gives the worst window of SDK calls: first tries, and then retries.

| Fault | 8 cores | 4 cores |
|---|---|---|
| None, and retries overtake their first tries | 100%, 99.85% | 100%, 99.83% |
| One machine is 150 ms slow | 99.80%, 99.58% | 99.84%, 99.50% |
| One machine loses 15% of its packets | 99.71%, 99.70% | 99.66%, 99.03% |
| Three machines lose power and return, twice | 99.59%, **98.69%** | **88.8%**, **84.4%** |
| The same under BBR | 99.32%, **97.68%** | **96.6%**, **92.9%** |
| Three machines freeze and thaw, twice | 99.38%, **98.85%** | **84.0%**, **81.6%** |
| The same under BBR | 99.22%, 99.02% | **94.2%**, **91.5%** |
| UDP is shut on three machines (first tries, fixed windows) | 99.79% | **89.4%** |
| Three machines lose 30% of UDP (first tries) | **98.24%** | **74.9%** |

Each run with power losses left 2 to 10 of 2.1 million requests unsigned. On four cores, the machines that are left run short of CPU for some seconds, and refuse calls with `retry`. For a gateway that fails behind a balancer, see [balancer.md](../../docs/operate/install.md#gateways-behind-a-balancer).

## The capacity of 0.4.0

A cell is one process of each party. Here the coordinators have machines of their own, and sessions share streams. Packets are large and none is lost, which is kinder than above. Each run starts from idle and lasts a minute.

| Signers | Offered | Worst window |
|---|---|---|
| 4 cores | 140,000/s | 99.97% |
| | 170,000/s | 99.67% |
| 4 cores, three parties down | 110,000/s | 99.88% |
| 8 cores | 220,000/s, for five minutes | 99.70% |
| | 340,000/s | **96.96%** in the first window, then 99.67% or more |
| | 390,000/s | **72%**; 333,000/s are signed |

At 170,000 a second a signature costs the cluster 1.66 V, and the signers are idle a third of the time. By the roofline, 4-core signers could reach about 600,000 a second.

When the load on 4-core signers rises to 450,000 a second, they peak at 254,000 and go on signing about 230,000. The worst later second has 216,000.

The five-minute run filled 4 GiB of results and 1 GiB of journal at each party. A request ID could then be signed for 135 s, and a signature was kept for about 180 s. See [storage.md](../../docs/operate/routine.md#size).

Four cells with 1,000,000 keys, one of which had a third of the traffic, signed 527,000 of 540,000 a second. The worst window was **89.5%**, while a machine that sent the load was starved.

Making 60,000 keys across these sites took 10 to 17 s.

## Failures at 844ab99

The 8-core and the 4-core set ran at the same time. Each cell below gives the 8-core figure first. After 844ab99 the product changed by one package move, and in how it refuses an ID that is both cancelled and in conflict.

| Fault | JSON, worst window | Never signed | SDK calls over a second |
|---|---|---|---|
| Power loss, twice | 99.83%; 90.52% | 2; 6 | 1; 5,114 |
| The same, BBR | 99.22%; 97.50% | 6; 10 | 12; 6 |
| Freeze, twice | 99.01%; 85.26% | 0; 0 | 29; 11,594 |
| The same, BBR | 99.37%; 95.36% | 0; 0 | 5; 302 |
| One slow machine | 99.29%; 98.86% | 0; 0 | |
| One loses 15% | 99.31%; 98.92% | 0; 0 | 127; 82 (answers) |

Earlier commits gave 99.02% for a power loss on 8 cores. For one freeze on 4 cores they gave 97.8%, where 0.3.0 gave 13.7% on the same machines, and 22.8% while the host took 1.7 cores. So on 4 cores the host's load decides more than the code does.

## Capacity at 33b2bdb, in turns with f6f2fef

Large packets, no loss, shared streams, 60 s from idle, V about 69 µs. Each pair is the offered rate and the worst window.

| Signers | f6f2fef | New |
|---|---|---|
| 4 cores | 110,000: 100%; 125,000: 99.84%; 140,000: 92.05%; 150,000: 89.8% | 140,000: 99.97%; 170,000: 99.67%; 190,000, at an earlier commit: 66 to 81% |
| 8 cores | 190,000: 94.6%; 220,000: 93.3%; 250,000: 86.6% | 260,000: 98.78%; 300,000: 98.0%; 340,000: 96.96%; 390,000: 72% |
| 4 cores, three down | 80,000: 99.76%; 95,000: 99.65% | 95,000: 99.98%; 110,000: 99.88%; 115,000, at an earlier commit: 98.7% |

- On 4 cores the gain is 1.36 times, and the aim was 1.5. Signers were 15 to 20% idle at 190,000. The reports of a run at 155,000 and of a first at 170,000 were lost.
- On 8 cores no ratio can be given. The host took up to three cores during f6f2fef's runs, and the new build missed its first window at each of these rates.
- With three down, f6f2fef's limit was not found.
- One-core signers, with 1,500-byte packets, signed about 30,000 a second but missed windows, and 18,000 with three down. Two cores were not tried.
- Four cells ran at d825218. One of the load's machines was starved, and its calls gave the worst window.

# The measurements of 0.3.0

After b871534 the product changed only in how it ranks lanes while a party is under sentence. Every row is one run unless it lists several, and all runs are here, whatever they gave. [Those of 0.2.0](#the-measurements-of-020) follow.

## Failures on seven machines

Four cores each and CUBIC unless a row says otherwise, 1,500-byte packets, 0.1% loss, 30,000 a second through the SDK. V was 67 to 80 µs, and the network's tunnels took 0.6 to 1.5 of each machine's cores. "Many" is the harness's default of some dozens of SDK clients, and "few" is one for each gateway. The figure is the share of first tries in time, in the worst sliding 10 s.

| Machines | Fault | Clients | f6f2fef | New |
|---|---|---|---|---|
| First set | One machine is 150 ms slow | Many | 83.4% | 99.88% |
| | One loses 15% of its packets | Many | | 99.68%; 115 answers took over a second |
| | Three are cut off | Many | 11.7% | 0.9% at first, then 98.3% and 99.6% ([why](../recovery-load.md)); later 42% and 56% |
| | The same | Few | | 99.68% and 99.78% |
| | UDP is shut on three, and later loses 30% | Many | | 63%, 76%, then 78.9% |
| Second set | Three lose power and return, twice (f713ad2) | Many | | **59.8%** |
| | The same | Few | | **76.6%** |
| | Three are killed, in a build that traces each batch | Few | | **94.2%** |
| | Three freeze for 6 s, twice | Few | **97.0%**, with 1,119 calls over a second | **45.2%** at fad540b, then **95.7%** at b871534, with no call over a second |
| Third set, with 8 cores each | Three lose power and return, twice | Many | | **97.45%**; retries **96.6%**; none unsigned, and two calls over a second |
| | The same once, traced, under the `capacity` load | Many | | 99.84% |
| | Three freeze for 12 s, twice; BBR | Many | | **98.44%**; retries **98.5%**; none unsigned, and three calls over a second |
| | No fault, and retries overtake their first tries | Many | | 100%; retries 99.97% |

The second set's runs were meant to confirm the first's, and did not. We suspected the SDK's last changes, and built fad540b to compare. It was worse, so they stayed. With one run each, we cannot say that they are better either. In both long runs the refusals named the party on one machine, which used 3.0 cores where the others used 1.8 to 2.4 in one of them. With three machines gone there is no other lane, so the slowest survivor sets the pace.

The 76.6% is of the seconds in which three machines came *back*. So is the third set's 97.45%, which had one stall of about 300 ms. The traced run did not stall, but its logs show one cost: when three parties return from a power loss, **all seven burn their reserves**, 3.5 million nonces each, and make them again. That fits the three nonces for each share that the 59.8% run made. We have not shown that it causes the stall.

In the 59.8% run, 1,010 of 2.1 million requests ended unsigned. They had been refused with `retry` in an overload, and when the harness sent them again after the load, restarts had closed their stamps. No run had an invalid signature, or two for one ID.

We guessed wrongly that moving calls would settle these windows. It removed the wait for a dead coordinator's tries, and most of what is left is CPU: four cores, less the tunnels, barely carry a party's whole load and a quarter of the callers. Eight cores end the collapses, but still miss 99% in two runs of three.

## A cell's capacity

Seven 4-core signers, three 8-core gateways, large packets, no loss, shared streams, AVX-512, V at 69 to 77 µs. The new build is fad540b to 52bb1b5. The two builds ran on the same machines, but not three times each.

| Offered | f6f2fef: signed, worst 10 s, cost | New |
|---|---|---|
| 100,000/s, 30 s | | 99,593; 99.72%; 1.74 V |
| 140,000/s, 40 s and 30 s | 139,581; 99.10%; 1.79 V | 139,535; 99.85%; 1.58 V |
| 160,000/s, 60 s, four streams to a gateway; the same traced, 20 s | | 159,725; **98.57%**; 1.72 V. **97.74%** |
| 180,000/s, 25 s and 60 s | 174,312; **91.16%**; 1.71 V | 178,222; **93.29%**; 1.65 V |
| The same for 30 s, with four streams to a gateway, profiled | | 178,193; **97.01%**; 1.54 V |
| 210,000/s, 60 s | | 205,518; **88.23%**; 1.50 V |
| 120,000/s with three down, 40 s | | 119,125; **97.63%**; 1.47 V |
| Rising to 480,000/s, traced | | 238,000 at most; 192,000 or more in every later second but one, which had 154,000; 2 of 18.8 million answers took over a second |

So a signature costs 4 to 12% less, and **the cell holds about what it held**. The bar was 1.5 times. A signer alone became 40% faster ([names-by-batch.md](../names-by-batch.md)), and it did not show here, for two reasons that the profile and the trace give.

- **Hedges still come in bursts.** At 160,000 a second the signers were a third idle, yet one gateway hedged 117,000 requests in two runs and the others 7,000 and 13,000. It sent 1.3 to 1.4 Gbit/s through its tunnel. Its batches on every lane were abandoned in the same millisecond, some of them 144 ms old and nearly done. Their requests then took 300 ms. Waiting longer where a hedge cannot end in time is the next thing to try. It would slow a failover, so it needs the ten-seed table.
- **Arithmetic is now over half of a signer.** Of the signers' CPU at 180,000 a second, 42% computed group commitments, 12% made nonces, 8% checked batches, 7% wrote results and 7% ran the step.

Not run: 8-core and one-core signers, four cells, and five minutes with full quotas.

## One machine, in turns

10 s of the peak on shared streams, with AVX2 only, on a busy host.

| | f6f2fef | b871534 |
|---|---|---|
| Cost | 2.96, 2.82, 3.67 V | 3.06, 2.92, 3.34 V |
| p99 | 35, 35 ms; the third run failed, at 87.55% in time | 107, 37, 203 ms |
| Seconds of CPU that the host withheld | 28, 4, 221 | 74, 30, 127 |

**That is no gain at the peak.** With AVX-512 it cost 2.37 and 2.40 V, where 0.2.0's manual gave 2.43 to 2.58 ([gateway-cpu.md](../gateway-cpu.md)).

# The measurements of 0.2.0

The last change to the product was b989a29. The latest runs come first. The figures of 0.1.0 are in that release's manual (1aa62fc).

## The latest runs, on seven machines

One run each, at 30,000 a second. "Bare" is 10,000 connections, and "SDK" one SDK for each coordinator. Power losses were real: a partition, then the power cut.
The freezes followed on the same processes. [failover-runs.md](failover-runs.md#traced-on-separate-machines) has the runs that led here.

| Commit | Run | TCP | Each 10 s window, in % |
|---|---|---|---|
| b989a29 | Bare, ten minutes | BBR | All 60 at 100; p99 86 ms |
| f667bf3 | Bare, 0.1% loss, three parties killed | CUBIC | 100, 100, 99.27, 100 |
| | | BBR | 100, 100, 99.19, 100 |
| e18cee0 | The same at 1% | CUBIC | 100, 100, **98.91**, 100; traced, 99.07 |
| | | BBR | 100, 100, 99.15, 100 |
| b989a29 | The same | CUBIC | 100, 100, 99.49, 100 |
| | | BBR | 100, 100, 99.63, 100 |
| e18cee0 | SDK, 0.1% loss, two triple power losses and returns | CUBIC | 100, 99.74, 100, 100, 99.72, 100, 99.97 |
| | | BBR | 100, 99.96, 100, 100, 99.82, 100, 100 |
| e18cee0 | SDK, two triple freezes and thaws | CUBIC | 99.06, 99.99, 99.82, 100 |
| | | BBR | 99.12, 100, 99.66, 99.94 |
| f667bf3 | Bare, 0.1% loss, three machines killed | CUBIC | 100, **88.33**, **98.16**; traced at 9c29bc9, **88.98**, **96.37** |
| b989a29 | Bare, far sites, 0.1% loss, three parties killed at 23 s | CUBIC | 99.59, 100, **95.45**, **98.95** |
| | | BBR | 99.83, 99.86, **94.82**, **95.04** |

With three machines killed, two survivors each took 3,300 connections and ran out of their four cores: 0.9 for the party, 1.15 for the coordinator, about 1 for
the machine's tunnel, and the handshakes. In the four SDK runs 164 to 466 calls retried for over a second, being in doubt.

At about aee7716, with 1,500-byte packets and 0.1% loss, a step from idle to 110,000 a second kept 99.77% and 99.83%, though its first second's p99 was 274 ms. A load rising to 420,000 was signed at up to
183,000 a second, and at 123,000 in its worst later second, with no answer after a second. The coordinators' machines then dropped packets at 1.1 Gbit/s, and signers were 70 to 85% busy. No machines could be had for large packets or
several cells, so those figures are the older ones below. The manual's ten minutes under CUBIC are of 21605af, on shared streams.

## The latest runs, on one machine

At 9c29bc9, with AVX2 only and V at 67 to 86 µs. The host withheld 430 to 770 core-seconds from each of the three series.

| 20 s of the peak, in turns | 1aa62fc | 9c29bc9 |
|---|---|---|
| CPU | 246, 241, 243 µs; 3.06, 2.86, 2.99 V | 234, 236, 230 µs; 3.13, 3.19, 2.95 V |
| p50; p99 | 21, 21, 22 ms; 32, 33, 38 ms | 23, 23, 23 ms; 35, 35, 35 ms |

So the cost fell by 4% in time, and not at all in V. With AVX-512, on an otherwise idle machine and in turns, b989a29 cost
190, 188 and 180 µs (2.58, 2.56, 2.43 V), and 1aa62fc 177, 179 and 183 µs (2.52, 2.43, 2.54 V). **That is no gain over 0.1.0.** [cpu.md](../cpu.md) has the profile.

| Workload | Worst window | Verdict |
|---|---|---|
| `example-peak`, 120 s, shared streams: 2,697 bytes a signature | 100% | Pass |
| `example-wan` | 99.55% | Pass |
| `loss`, BBR; `heavy-loss`, CUBIC and BBR | 99.61%; 99.67% and 99.71% | Pass |
| `example-slow-disk`; `slow-disks` | 99.44%; 99.69% | Pass |
| `steady`, ten minutes, CUBIC | 70.06%; five of 60 windows missed, all after 460 s | **Fail** |
| `far`, BBR | 58.47% with all up | **Fail** |
| `power-losses` through the SDK, BBR | 69.93% | **Fail** |

In the first two failures the harness noted that the machine had delayed it. No cause was established for any, and none was run again. The last two
[passed under CUBIC](../lighter-harness.md) at earlier commits.

## Earlier runs

All machines were on busy hosts: V was 60 to 77 µs, against 37 in the runs of 0.1.0. Costs in V rose with it. 1aa62fc
itself, which had measured 2.35 to 2.42 V, now measured 2.74 to 2.80.

## One machine, against 1aa62fc

20 s of the peak on shared streams, in turns. With AVX-512, most runs shared the machine with a small fault test.

| | 1aa62fc | New |
|---|---|---|
| AVX-512, 21e4c08: CPU | 190, 188, 186 µs; 2.74, 2.80, 2.79 V | 189, 185, 199 µs; 2.83, 2.76, 2.75 V |
| p99 | 52, 48, 43 ms | 52, 42, 32 ms |
| AVX2, 6b17abe: CPU | 249, 247, 239 µs; 3.07, 3.17, 3.09 V | 254, 251, 235 µs; 3.05, 3.20, 3.25 V |
| p99 | 32, 32, 31 ms | 37, 37, 36 ms |

**The aims of 2.0 and 2.7 V are missed, and the cost did not fall.** Smaller messages and larger batches paid for
parity, sealed datagrams, proofs on each batch and the trusted core's copies, and for no more. The profile is flat. A
party spends 33% on group commitments, 12% on new nonces, 10% in system calls and 30% in steps. A coordinator spends 10%
on verifying, 19% in system calls, and under 15% on anything else with a name. The aim of 3.0 V for JSON is missed at 3.67.

The rows for the peak, for Vault and for single calls are of 21e4c08. Single calls were timed beside a test run. Transit's
batch first took 167 ms against JSON's 31; timed in turns, both took 30. The rows for many connections are in
[front-door.md](../front-door.md), for keys in [key-generation.md](../key-generation.md) and [succession.md](../succession.md), and for
bytes on disk in [result-store.md](../result-store.md). All of those are from earlier commits.

Derived keys cost 20% more CPU than stored ones over 600,000 paths, and 14% more over 1,050,000.

## One machine, under faults

At 247363c, on an AVX2 machine, with the harness's packet network, the worst windows were 99.19% for the example across three
sites, 99.91% and 99.79% for slow disks, and 99.73% (CUBIC) and 99.69% (BBR) at 1% loss with three killed. Power losses have not passed on one
machine ([the runs](failover-runs.md#a-return-on-one-machine)).

Of the safety workloads at the peak, six failed their time limits there, five of them while the host withheld a seventh of its cores. No
safety check failed, and `split-brain` passed. At 21e4c08, with AVX-512, `racing-draws`, `memory-clones` and `changed-retries` passed whole.
`clones-race`, `all-forked`, `all-rolled-back` and `replayed-batches` were not run again.

## Three sites, at 30,000 a second

| Commit | Run | Each 10 s window, in % |
|---|---|---|
| 1097372 | No fault, 10,000 connections, BBR | 100, 100, 100 |
| 1097372 | The same at 1% loss, with three parties killed | 100, 100, 100, 99.84, 100, 100 |
| c6507ff | SDK; three machines lose power silently | 98.83 in that window. The rest is void: the test's own files were lost with the power. |
| 21605af | Ten minutes under BBR, then ten under CUBIC; the old IDs | All 100; at least 99.65 |
| bf42ae6 | SDK, 0.1% loss; power loss at 18 s, return at 34, freeze at 62, thaw at 77 | 100, 99.82, 100, 98.51, 100, 100, 98.75, 100, 99.87 |
| bf42ae6 | Far sites; three parties killed at 40 s | 99.30, 99.33, 99.66, 100, 88.63, 94.39 |
| 247363c | 10,000 connections, 0.1% loss, BBR; three killed at 23 s | 99.94, 99.75, 99.43, 100 |
| 247363c | The same at 1% | 100, 100, 98.04, 99.97 |

The last two were also to run under CUBIC, but the load did not start in time in one, and the other's report was not
finished. So the same fault at 1% loss passed once and failed once.

## One cell's capacity

| Commit | Packets | Offered | Signed | Worst window | Parties' CPU |
|---|---|---|---|---|---|
| 1aa62fc, with taps | 60,000 | 90,000; 130,000 | all | 99.43%; 98.96% | 95 µs |
| 1097372 | 1,500 | 110,000; 150,000 | all | 100%; 99.89% | 103; 94 µs |
| c6507ff | 1,500 | 150,000; 180,000 | all; 161,154 | 99.21%; 77.8% | 93 µs |
| 370b259 | 60,000 | 200,000; 240,000; 300,000 | 176,385; 190,935; 175,798 | 82.8%; 70.5%; 48.8% | 90 to 94 µs |
| 85c1ea9 | 60,000 | 200,000; 270,000 | 196,062; 210,546 | 94.7%; 65.8% | 82 µs |
| 247363c | 1,500 | 110,000; 150,000 | 104,565; 123,704 | 91.6%; 71.2% | 127 to 129 µs |

The last row is far below the second, and no machines could be had to run the two in turns. On one machine at 100,000 a second, 1097372
cost 134.5 µs and 21e4c08 137.9, which points to slower hosts. But in those 8 s runs the later code kept 96.4% in time against 99.6%, so a
regression in timing is not ruled out.

The aim of 300,000 a second is missed. [the-turn.md](../the-turn.md) has the profile. Not run: five minutes with full quotas, capacity with
three down, a rising load on real machines, and four cells, for which no machines could be had in time.
