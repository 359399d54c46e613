# The measurements of 0.2.0

The last change to the product is 21e4c08. Not every figure in the manual is of that commit, so this page says which
is. The figures of 0.1.0 are in that release's manual (1aa62fc).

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
[front-door.md](front-door.md), for keys in [key-generation.md](key-generation.md) and [succession.md](succession.md), and for
bytes on disk in [result-store.md](result-store.md). All of those are from earlier commits.

Derived keys cost 20% more CPU than stored ones over 600,000 paths, and 14% more over 1,050,000.

## One machine, under faults

At 247363c, on an AVX2 machine, with the harness's packet network, the worst windows were 99.19% for the example across three
sites, 99.91% and 99.79% for slow disks, and 99.73% (CUBIC) and 99.69% (BBR) at 1% loss with three killed. Power losses have not passed on one
machine ([coming-back.md](coming-back.md)).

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

The aim of 300,000 a second is missed. [the-turn.md](the-turn.md) has the profile. Not run: five minutes with full quotas, capacity with
three down, a rising load on real machines, and four cells, for which no machines could be had in time.
