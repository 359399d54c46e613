# Replicate a batch as one group, and hurry only what a caller waits for

**Stands.** The code is in `internal/coordinator/call`.

## The problem

[Rule 30](stored-before-given.md) made a signature cost about a quarter more CPU. After its shares were in, a batch of 65 took about 20 more messages:

| Messages for a batch | Count | Had a packet of their own | Have one now |
|---|---|---|---|
| Sums to the members | 4 | 4 | 4 |
| Their acknowledgements | 4 | 4 | 2 |
| News to the other three parties, and its acknowledgements | 1.5 | 1.5 | 0.5 |
| Questions and replies, with 2% of requests repeated | 10 | 10 | 0 |

These are worked out from the code, for callers that bring no try. The last row was the surprise. At the peak three batches in four have a repeat beside them, and each such question woke all seven parties and then the coordinator.

**A wrong guess** was that the coordinator's bookkeeping mattered. In a short profile at 15,000 a second, all of package `call` was under a tenth of a coordinator, and so under 3% of the cluster. The cost of this half of a signature is in the packets, wakes and syncs that it causes elsewhere.

## What was tried

Each change took turns of 1.5 s with the others inside one run, on eight cores with AVX-512, shared streams and 6,000 keys. Each has six turns, compared with the plain turns on either side. The standard errors are about 1%. There was one run at each rate. Both clusters stalled at the same moment for half a minute, on a shared machine, so the turns from then on are left out. The parties had [one log](one-log.md), and the state was kept by group in every turn.

| Change, by itself | CPU at 15,000/s | Sleeps a signature | p99, ms | CPU at 1,000/s | Sleeps | p99 |
|---|---|---|---|---|---|---|
| None | | 0.97 | 46 | | 13.2 | 28 |
| Only two members acknowledge at once | -0.6% | 0.89 | 45 | -2.0% | 12.0 | 25 |
| News leaves every 96 ms with a heartbeat, unacknowledged | -0.3% | 0.93 | 40 | -3.7% | 12.6 | 26 |
| Questions about repeats, and their results, share other packets | -1.4% | 0.93 | 39 | -0.9% | 13.3 | 25 |
| **All three, which are kept** | **-3.9%** | 0.78 | 43 | **-5.2%** | 11.5 | 25 |
| Those, and all sums and acknowledgements wait for the next packet | -5.7% | 0.62 | 66 | -9.8% | 9.6 | 49 |

The p99 is of the time inside the coordinator. The last row lost: it adds about 15 ms to the mean, for 2 to 5% more. To try it again, have `replicate` pass every publication to `Links.Piggyback`.

In those runs the two members that acknowledge later also left their sync to the next commit. That part was [applied later](two-commits-a-beat.md).

## What is kept

- **State by group.** A batch's signatures share one set of holders, and its four members one ticket. An acknowledgement of all its rows is checked once. One of only some rows splits the group, and so does a question about one request. Found and handed-over signatures are groups of one, on the same path. This was not timed by itself.
- **Two prompt members.** They are the quickest by round trip and disk, and among equals the first, so that all coordinators choose the same. The other two still acknowledge, which bounds the wait if one stalls. A late call, a link with loss and a failover make all four prompt.
- **News** is acknowledged as before if an SDK keeps the signature. Otherwise an SDK would keep more answers, and hand more over just when its coordinator has died. It is also acknowledged once the members' word is overdue.
- **Every party is still asked about a repeat** (rule 13). Only the packet is saved. The first reply without a result sends the waiting questions at once.
- **A table of transitions,** which the manual's diagram is tested against. Having a signature is now a state, from which no path leads to a batch.

The price: the three parties that did not sign get a signature up to 96 ms late, where it was 64, and a repeat waits for the members' next packet.

## Not done

| Idea | Why not |
|---|---|
| Send the sums at once to only two members | The other two would hear of a signature after its caller did, which rule 12 was written to prevent. It would save two packets. |
| Ask only one lane about a repeat | Rule 13 has every seat asked, and the other questions now cost no packet. |
| Let [copying](../docs/operate/routine.md#a-new-or-old-disk) replace the news | A copy rests on one party's word, and vouches for no lookup by ID alone. One signer's absence would then fail those. |
| Let copying replace orphans or hand-overs | It moves only what some party has stored. Those two store what none has. |

So a coordinator has one way to replicate a signature, but there are still two ways to rebuild one.

## As built

A coordinator publishes the signatures of a batch to its four members at once, and to the other parties within about 100 ms. The second party's word that its disk has them lets them go to their callers. The nearest two parties usually share the coordinator's site, so that costs a sync and a short round trip.

Every party syncs what it is sent. Under load, the coordinator tells each how soon it needs to hear so:

| Party | It acknowledges |
|---|---|
| Any party that is clearly nearer than the members | At once |
| The two quickest members | Once the other batches that they signed at the same time are published too, so that all share a sync. After 1.5 ms they wait only if their disk has no sync to spare. |
| The other two members | With their next packet, after their next sync |
| The parties that did not sign | Only if a caller keeps the signature, or the members' word is overdue |

All four members acknowledge at once for a call that is late, on a link with loss or jitter, and during a failover.

A question about a likely repeat also shares the packet of a batch or a heartbeat, and so does a reply that has the result.
