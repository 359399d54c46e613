# Two commits in a beat, and checkpoints that trickle

**Stands.** The code is in `internal/party/wal`.

## The problem

[One log](one-log.md) brought a signer from 415 syncs a second to 160. It also raised the peak's median from 27 ms to 32, and its p99 from 44 to 52. These had different causes.

With `within_ms` set to 1 the harness counts every call as late, and so gives the stages of all. The figures are from three runs of 7 s of `peak.json --connections 1`, with 20,000 keys, on a quiet 32-core Zen 3.

| | Median, ms | p99 | Verifying and storing, mean | Syncs a second |
|---|---|---|---|---|
| `40d7f10b` | 28.7, 26.6, 26.9 | 50, 44, 44 | | |
| `8f763da9` | 32.3, 33.3, 31.7 | 51, 58, 52 | 9.9 | 166 |
| The same, with all four members acknowledging at once | 30.0, 30.5, 29.4 | 49, 54, 51 | 7.8 | 167 |
| The same, with no pace | 27.9, 26.9, 25.6 | 53, 50, 49 | 5.1 | 297 |

**The median was the pace.** It allows 2.4 commits in a beat of 16 ms. The claims take one. The first of seven batches of sums took another, and the other six waited.

**The p99 was not, which we had guessed wrongly.** On a Xeon, nearly all of the slowest 2% of calls were due on a whole second of the load. Every party began its checkpoints when the load did, and all shared one device. Once a second they put 30 MB into its queue, and a commit of 1 ms took 25 to 58.

## What is kept

| Change | Its own effect |
|---|---|
| A member commits a beat's sums when the last has come. After 1.5 ms it commits those that it has, but only if the pace would then still allow the last sums and the next claims. The two members that acknowledge later take no commit for their sums. | The median fell to 30.5 ms, and the slowest batch never waits. At 1,000 a second, syncs fell from 241 to 174, and those two members' CPU by 8%. |
| A checkpoint writes each file in up to 16 pieces, 5 ms apart, and waits for the device to take each | On the Xeon, with 8 ms between pieces and the next row, the longest commit fell from 58 ms to 10. With the row above, the Zen's p99 was 48. |
| Each run of a party draws its own period for checkpoints | The p99 fell from 48 ms to 45 or 46. Parties with their own disks gain nothing. |
| A batch of 56 or more starts its curve work at once, and only its claim waits for company | A trace showed each such batch getting its own job anyway, up to 2 ms after it came. No gain showed above the noise. |
| Over uneven trips all four members acknowledge at once | Without it, the first row made one of ten seeds of the simulator's `jitter` miss. With it none did, though that case misses now and then in any build. |

The coordinator allows the wait only while batches are 16 ms apart and nothing has failed. So a failover, and a caller that waits for each answer, meet none.

## What was not

| Attempt | Measured |
|---|---|
| Pieces with no pause between them | Seven parties still filled the device, and commits took 29 to 36 ms. |
| Never deleting the log's files, in case discards were the cause | Commits still took 25 to 45 ms. |
| Lengthening the log by 256 KiB of zeros at a time, not 1 MiB | A p99 of 49, 49 and 46 ms, against 47, 45 and 46 |
| Waiting for any batch released in the last 6 ms | An SDK's sums come later than that. A batch now waits for those released within 6 ms of itself. |
| One more look at the callers' sockets, 1 ms after offering signatures ([patch](two-commits-a-beat-extra-look.patch)) | Half a millisecond at most, at 6,000 a second through the SDK, and no CPU. The 9 ms that we had set out to remove came from a harness that was short of cores. |
| Two members sync the claims, and the other two the sums | Not built. It would halve the syncs, but half of the receipts would always be unsynced, and the audit holds a party only to synced ones. |
| All four members acknowledge gathered sums at once; six threads for each party | No gain in the one run of each that its host did not starve |
| Claims wait 3.5 ms for company, not 1.5 | In one such run the median fell from 31.2 ms to 28.7, and syncs to 157, with the same p99. Across sites the wait would delay receipts, so it must first learn which coordinators are near. |

## What is left

In [the last comparison](runs/cpu-against-0.5.0.md#a-second-round) the p99 was 48 ms where `40d7f10b` had 44, and the median 30 where it had 27. **About half of the regression remains.** With two commits in a beat, every batch takes as long as the slowest.
