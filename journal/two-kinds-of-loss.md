# Telling a path's own loss from a full queue's

**Stands.** The code is in `internal/host/congestion` and `internal/host/datagram`.

## The problem

Two open bugs pulled in opposite directions. When a path [began to lose 30%](bugs/lossy-udp-makes-calls-late.md), a link cut its window and was slow to add parity, so 0.8 s of messages were late.
When [seven links overflowed one uplink](bugs/full-uplink-never-recovers.md), each took the loss for the path's own, and their parity kept the uplink full for good.

A trace of the second case showed links with 7 to 11 parity shards for 3 of data, offering 4 MB/s to a path of 2.25. Each had taken the full queue for a longer route, since a thin link's round
has too few packets to show heavy loss. Cutting and seeing whether the loss went on told it nothing either, since six other links kept the queue full.

Figures are from the links' seeded model unless they say otherwise.

## The limit

A sender learns of a loss one round trip after it. Across 70 ms, what left in the first 35 ms or so cannot be repaired within 40 ms, by any means but parity that is always there.
A second report is needed to tell a leap from chance, and comes one batch later. So about 50 ms of messages must be late.

## What was built

- **Receivers count runs** of lost packets, as well as the packets. A path that loses a share p by itself loses the packet after a lost one with chance p. A full queue takes the end of each burst.
  Heavy loss whose runs are longer than 35% random loss would make is an overflow.
- **After an overflow, or heavy loss behind a standing queue, a link is wary** for 20 s. It goes back to the parity that it had a second or two before, and counts no loss that meets even 2.5 ms of queue.
  If the loss goes on, it quarters that estimate every 2 s.
- **Any other heavy loss costs no window,** while the traffic fits in it.
- **Two groups that parity failed to restore set the new loss at once.** Their reports come 20 to 40 ms before the receiver's count, and are not diluted by the time before.
- **Parity can be added to a group that has left,** since a Cauchy matrix's rows do not depend on their number. Groups in flight get it unasked, and a resend carries enough spare shards for the loss.

## Each step

The second column is the time for which messages were over 40 ms late when 30% loss began across 70 ms, over 30 seeds. The third counts the 48 cases of the uplink that were still late ten seconds after it was whole.

| Step, with those above it | Late: mean, worst | Uplinks stuck |
|---|---|---|
| Before | 785, 1,125 ms | 34 |
| Runs, no cut, the quick estimate and added parity | 216, 1,525 | 8 |
| Runs are compared with those of 35% loss; parity stays off twice as long each time | 80, 175 | 9 |
| Wariness in place of that doubling; resends that left before the estimate are repeated | 74, 375 | 1 |
| Four deviations for an overflow, not three | 73, 375 | 4 |
| A standing queue also makes a link wary | 73, 375 | 0 |
| No bound on the loss that costs no window, since runs already show one above half | 63, 150 | 0 |

Messages of one packet give less evidence. For them the mean fell from 477 to 98 ms, and the worst from 838 to 200. With 15% loss for half of a run, the bytes sent rose from 1.49 to 1.61 times the data.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| One judge for all of a process's links is needed | Not built. One far path that was full would have taken parity from all the others. | Each link judges alone |
| Compare the runs with those of the measured loss | As loss begins, the measure lags, so random loss looked like runs: one seed was late for 1.5 s | A fixed 35% |
| Any two failed groups show a leap | Reordering and jitter fail groups all the time, and the bytes went to 2.4 and 2.9 times the data | Only where repairs were rare |
| Runs alone are enough | With no parity a burst is three packets, and losing its last looks like chance | The standing queue counts too |
| The smoothed round trip shows a queue | So does a paused peer | A standing queue is the least trip of 200 to 400 ms |
| Any standing queue of 10 ms with heavy loss is an overflow | A route that grew by 20 ms and lost 15% never got parity: p98 314 ms | It takes 30 ms to make a link wary, and a shorter queue does not keep it so |
| A link that was never cut need not remember its loss | After a pause of 300 ms at 15% loss, its window fell to 22 KB and stayed | It takes that loss for the path's own |
| A pause in a trial favours neither way | It made long trips usual, which hid TCP's losses. The link left UDP for a TCP that lost 15%, and took 2.3 s. | A probe that its twin overtakes is missed |

## More pipes

Under CUBIC at 70 ms and 1% loss, one connection carries about 2 Mbit/s. Sixteen are too few for 18 Mbit/s with its parity and resends. These are single runs of `BenchmarkBadPath`, on real packets and a busy machine.

| Pipes | Median, one way | p99 |
|---|---|---|
| 16 | 2,165 ms | 4,322 ms |
| 48 from the start | 37 | 126 |
| 16, and 16 more each second while packets wait in them (kept) | 52 | 246 |

Opening 48 at once is quicker there, but triples the connections of every busy link on TCP, most of which need none of them. Three later runs had a p99 of 120 to 275 ms.

A link adds pipes only while its own round trip is well above the kernel's. We took that to rule out a full path, wrongly. With UDP shut, seven links behind one thin uplink opened 64 each, and none of their batches was in time.
So a link now adds none while the kernel sees a queue, opens none for under 4 KB in a round trip, and neither resends nor adds parity while all its pipes are queued.
[That case](bugs/full-uplink-never-recovers.md) then recovered in one run of two.

## In the cluster

No workload has yet shown this at the peak. At 15% of it on 16 cores, we played the faults of `lossy-machine.json` and `udp-shut.json` in one run of 48 s.
The worst 10 s had 99.27% of the SDK's first tries in time before, and 99.69% after; its retries had 98.97 and 99.77%.

We also ran `udp-shut.json` at 15% of its load on eight slow cores, which were too few for it. Both builds missed its bars: the worst 10 s had 0.2% in time before, and 42% after.
That is one run each, on a machine whose other load changed between them, and the later build has other changes too.
