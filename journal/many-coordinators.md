# Many coordinators

**Stands.** The code is in `internal/coordinator/flight`.

## The problem

A gateway beside each service means dozens of coordinators, most of them quiet. The aims were that 5,000 signatures a second over 30 cost the parties at most twice what they do over three, and that a hundred are ready in 20 s and carry the peak in time.

Unless a row says otherwise, figures are from 8 or 16 cores of a crowded Intel guest, where V was about 100 µs. All nodes and the load shared those cores, with 2,000 keys and a pool of one or two million. `scripts/many-coordinators.sh` makes such a run.

## Where the cost was

Over three coordinators a signature cost the parties 2.37 V, and over 30 it cost 4.57. Of the 5,660 more samples in the second profile, packets had 1,400, the log 1,400, steps 1,300, and group commitments 920. So the cost follows the batches, and no one function explains it.

A hundred signed 1,544 of 30,000 a second. **Half of each party's CPU was in deciding which lane to refill.** It did that for every request for a lease, by looking at every lease in every lane, and coordinators repeat those requests while they wait. We had suspected leases for their nonces, and not for this.

Stamps were a wrong guess. One that is never used keeps nothing once it closes, and files follow time, not stamps. But one with a result keeps 440 bytes until that expires, which is 190 MB for a day of a hundred busy coordinators. That is not mended.

## Leases

Each coordinator held two blocks of every lane, so a hundred asked each party for four million nonces. They now share the pace of eight, and hold one block until half of it is spent. A hundred so take 37 s to lease every lane, and longer while the cell is strained. A failover to a lane that is not yet leased costs a round trip.

| Rival | Why not (argued) |
|---|---|
| Small first blocks, made on demand | It needs a second shelf in each lane. At a failover all would want a full block within half a second. |
| Slices of one block for several coordinators | Rule 15 rests on a block having one holder, who can then burn only its own nonces. |
| A smaller block for the whole cluster | It splits a busy coordinator's batches. Each small block also leaves a gap in a seat's grants, and closing the oldest gap burns an idle coordinator's lease. |

## Batches

These took turns of one second inside one run, eleven each, with 30 coordinators at 5,000 a second. Standard errors are 0.04 to 0.09 cores, so single changes are barely outside the noise.

| Change | Parties, cores | Coordinators | p50, ms | p99 | Kept |
|---|---|---|---|---|---|
| None | 2.18 | 2.22 | 21.8 | 40.5 | |
| A party gathers for 4 ms, not 1.5 | 2.11 | 2.21 | 22.3 | 36.9 | Yes, by the number of senders |
| Heartbeats every 48 ms, not 24 | 2.14 | 2.20 | 21.0 | 39.4 | Only above 48 senders, since failures show later |
| Batches every 24 ms, not 16 | 2.06 | 2.01 | 27.6 | 45.1 | Above 16 senders |
| The log syncs at the peak's pace | 2.08 | 2.21 | 28.4 | 41.0 | No |
| The gathering and the log | 1.96 | 2.21 | 28.7 | 41.0 | |
| Heartbeats and batches | 1.95 | 1.92 | 26.6 | 43.0 | |

A hundred that send every 16 ms would need more than all of a party's one step, so above 48 senders they send every 48 ms, a third on each beat. Callers that wait for each answer are exempt.

When a hundred leap from idle together, none is heavy, so none shared its load out, and all hedged what was only queued. A crowd's start now counts as a surge. In one simulated run with slow parties, that raised the first 750 ms from 90.3% in time to 96.0%. Spacing batches before the callers' kind is known gave 91.5% by itself, and was left out.

## Resting

An idle coordinator gets four heartbeats a second from each party, where it got 42 ([now two](quiet-gateways.md)). The danger is a failover to one whose knowledge is old. These are simulated: three machines lose power, and their callers move to coordinators that never had a call. Ten seconds at 99.7% allow 28 late calls.

| Machines 4, 5 and 6 lose power | Late calls |
|---|---|
| The callers move to busy coordinators | 11 |
| To idle ones that do not rest (another seed) | 32 |
| To resting ones, which a call or a party's warning rouses | 37 |
| Those also trust a moved client that four policies name, and do not ask the parties first | 40, though 14 became 0 for machines 1, 2 and 3 |
| They also take a near party's word that a far one is overdue | 12 |

The two delays hid each other. Over 30 triples the warning seemed to save nothing, with 495 late calls against 498, so we removed it. An older test then showed nonces burned on dead lanes, and it came back.

- Trusting any later try would have been simpler, and would have let a stranger burn nonces.
- At first each link rested to its own rhythm. Parties that died together were then given up a tick apart, and a stamp was half opened in between.
- Eight coordinators or fewer do not rest in their own cell. Their beats cost too little to be worth any delay.

## The result

**The aims are not shown to be met.** These ran in turns on a 32-core AMD guest with AVX2, whose host withheld much of its CPU. The load began before all lanes were leased, and each of the hundred coordinators had 16 threads and grew to 500 MiB.

| | Before | After |
|---|---|---|
| CPU withheld in each run, s | 675, 991, 622 | 2,733, 746, 211 |
| The parties' µs a signature, over three | 279, 529, 331 | 438, 366, 334 |
| Over 30 | 592, 934, 1,058 | 1,083, 968, 645 |
| The ratio | 2.1, 1.8, 3.2 | 2.5, 2.6, 1.9 |
| In time over 30 | 100, 99.9, 100% | **0.8**, **98.5**, 100% |
| A hundred are ready in | Over 100 s twice, and 8 s | 20, 6, 6 s |
| They sign, of 30,000 a second | No run ended in 100 s | One did not end; 10,962; 27,327, with **70%** in time |

When other work left 30 coordinators and their cell under four cores, both builds collapsed. Side by side, the new one signed 14 a second on 1.8 cores, and the old one 2,016 on 3.7. With the two misses above, that suggests that a starved cell now does worse while lanes are still unleased. That guess was wrong: [small batches swamped the parties](bugs/small-batches-swamp-starved-parties.md).

## On a quieter host

At `a8807348`, 5,000 a second over 30 cost the parties 2.01, 1.93 and 1.86 times what they did over three. `8f763da9` already had 1.84 to 1.99, and a median that was 5 ms lower. So most of this page gained nothing at 30. A signer then made 223 syncs a second, and 157 and 158 in two later runs. At the peak it made 152 and 155 over 30, and 161 and 162 over three.

A hundred were ready in 5 s, and kept **67%** of the peak in time. In later runs they took 11 cores, the parties 8 and the harness over 4. Of two runs at 21,000 a second, one had every call in time and one missed.

We expected the parties' steps to be full, but they were busy only half of the time. A profile showed each coordinator waking for every call, though it sends one batch in 48 ms.

| Change | Its own effect | Kept |
|---|---|---|
| From 150 calls a second, one of a crowd asks its callers to send every 16 ms | With 52 at half the peak, coordinators went from 2.70 V to 2.19, and the median from 39 ms to 44, in one run each | Yes |
| It ranks its lanes at every sweep only during a failover ([patch](many-coordinators-fewer-looks.patch)) | Sweeps were 24% of a starved coordinator's CPU. This saved a collapsed hundred about one core, and ended no collapse. | No, since it would delay hedges |

The price of the first is that callers who begin to wait in turn may go unnoticed, if they still make 150 calls a second.

**A hundred still miss the peak on one machine.** With the first change, four runs kept 86, 36, 12 and 3% in time. With both they kept 84, 59, 31 and 28%. The best of each began with seven or eight seconds at a median of about 50 ms, and then collapsed. The host withheld 250 to 320 s of CPU from each pair of runs, and we could not tell whether that was cause or effect. On 16 Intel cores, a hundred kept 99.98% of 16,500 a second in time. They have not been tried on machines of their own.
