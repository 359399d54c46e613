# One judge of lateness

**Stands.** The code is in `internal/coordinator/judge`.

Eleven signals in 14 files said that a party was late. They are now in `coordinator/judge`, which gives a party one of four states and a lane one forecast. The move changed no threshold. The changes below came from reading the ten-seed cases that missed ([ten-seeds.md](ten-seeds.md)) batch by batch. All figures are simulated.

| Change, in order | Case | Before | After |
|---|---|---|---|
| A coordinator with traffic beats every 48 ms to all parties, and two long round trips in a row are believed at once | `one-machine-sends-late`, seeds 2 to 4 | 75.1, 74.9, 75.7% | 99.4, 99.1, 76.6% |
| Two such trips that are level count as distance, and not as a queue | the same, worst of 8 seeds | 76.6% or less | 96.9% |
| ... but only if no overload came first | `flood-full-links`, worst second of ten seeds | 6,620 | 21,052 |
| A batch's short jobs go before curve jobs | `flood`, seeds 3 and 7 | 21,242 and 20,414 | 30,638 and 30,559 |
| The same | `three-cut-off`, seeds 3 and 7 | 97.3, 97.4% | 99.3, 99.2% |

**Stale round trips.** A coordinator beat every 240 ms to the parties that it was not using, and each sample could at most double the estimate. When its own machine became 150 ms slow, the unused lanes looked quick for over a second, so it hedged from one to the next. We found this by accident: the first test of `Behind` failed because a near party's round trip read 28 ms, 800 ms into the fault.

**Distance or queue.** The window took the new delay for a queue, shrank, and shed a third of the load for good, since 222 ms stays above what it allows whatever the load. A queue grows or drains between two samples, and a route does not. Our first form believed any level pair. A full link under a flood also stands level, and two seeds fell to a quarter of capacity.

**Seeds 3 and 7.** They run the parties as they run above 40,000 a second, with checking and share-making in jobs. Each batch then joined the back of the same queue three times. The short jobs now have a class of their own. The simulator's model changed with it: such a job waits up to 3 ms for a running one, and no longer for the whole queue. So these rows show what the order is worth under that model, and the real gain is not measured by itself.

**A slip of ours.** While moving the rule on withheld receipts, we merged the accusers' words into one set. Three members' words then weighed as one, and `three-withhold-receipts` fell from 51% or more to under 4%. The ten-seed run caught it.

## Saying that a coordinator is behind

A coordinator must call itself unready only if others would do better.

| Yardstick | Verdict |
|---|---|
| Its own habit | That was the SDK's fault at `f6f2fef`: it stayed with one that was steadily slow. |
| The best that a coordinator beside a party could do | Marks all coordinators behind if all are far from the parties. Not built. |
| What the other coordinators say, by way of the parties (kept) | Two numbers in the heartbeats. A party passes on the least but for a third, so one liar cannot make the rest look slow. |

The queue at its own door is left out of the comparison. Under overload the busiest coordinator would otherwise send its callers to the next, and so on round. A machine that sends 150 ms late has a lane time of about 175 ms, like a sound coordinator in a far site. So the delay that even its near parties have gained is counted twice, as its callers suffer it.

## A convict that was the only way through

One of 30,000 seeds (108889, 5-of-7) made no progress. Two broken parties spoiled every batch without being caught, and the only lane without them had a party that was under sentence for a bad share. A conviction outranked any penalty, so the coordinator tried the six other lanes for the whole minute. Now, while anyone is under sentence, a lane that has failed eight times in a row ranks with the convicts. That seed signs after 3.6 s.

## Missed at the time

Both were [met later](failing-sooner.md). `one-machine-sends-late` gave 96.8 to 99.6% against a bar of 97.5, with callers that never move. `flood-full-links` signed 21,000 to 27,000 in its first second, against 28,000. We did not switch each older heuristic off again.

## As built

**Failover.** While a cell has clients, its parties send coordinators a heartbeat every 24 ms, as do signers to one another. When a member's link drops or its heartbeat is well overdue, the coordinator sends the batch again on another lane. It waits less when three parties are late at once, since they have then more likely died than stalled, and longer where most parties have lately stalled. A batch that a later one has overtaken is lost, and is sent again at once. A backlog leaves in several batches, so that all cores can share it.

If every lane has a silent member, a busy coordinator holds new requests at its door until one wakes.
