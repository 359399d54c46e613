# Recovery gives way to signing

**Stands.** The code is in `internal/party/refill` and `internal/party/copying`.

On a machine with few cores to spare, the return of three machines was far worse than their loss. At half the peak on 16 cores, the loss made 1,300 calls late, and the return left 7% and 29% of its 10 s in time, in two runs. Seven parties were stocking 34 lanes, three were copying signatures, and none of that slowed down.

| Problem | Change |
|---|---|
| Spare refill had a fixed third of a core. Copying slowed only once the party's own batches waited 20 ms, and a party that has just returned has none. | Both go by the longer of the party's delay and its links' median queue. At 10 ms they run at half speed, and at most eight times as slowly. |
| Load stayed for 20 s on the one old lane, 70 ms wide, so a second fault caught older calls | A coordinator leases its nearest young lane first, and moves once it holds an idle lane's cover |
| By reading: a failover to a young lane empties its shelf, which put half of each party's cores to refill just as the backlog came | Leased nonces count too, so that takes one core. A lease that runs dry still gets half. |

The first version of the second row set off the old rush: `TestAReturnStartsNoRushOfRefill` made 1,125,000 pairs where 835,000 would do. A young lane is now only kept ahead of its traffic, and it makes 829,000.

At the peak on 32 quiet cores, the median of a run with two faults fell from 116 to 94 ms ([the runs](three-failures.md#the-result)). The return made almost no calls late there, before or after. The slowdown was not timed by itself.

**The price** is that a cell which is always near its limit, or whose links jitter, rebuilds its reserve and copies signatures up to eight times as slowly.

**Not built.** Background threads with a low priority in the kernel would hold Go's processors while they wait, and delay every collection. Taking the word "young" away from the parties would make all lanes young at each coordinator that restarts.
