# What the cheaper paths save together

The aim was half the CPU of `40d7f10b`, and the bar 0.7, or 0.8 with AVX2 only and 0.6 at 1,000 a second, with a p99 that is no worse. **Every bar for CPU is missed.** The bar of 170 syncs a second is met.

## The runs

`40d7f10b` and `fa6affbd` took three turns each on a 32-core AMD EPYC that ran nothing else, and has only AVX2. Each used its own harness, for 15 s of `workloads/peak.json`. Refill kept up in all. A ratio is of the medians.

| Load | Before, µs a signature | After | Ratio | p99 before, ms | After |
|---|---|---|---|---|---|
| `--connections 1` | 273, 271, 283 | 227, 217, 249 | 0.83 | 45, 52, 45 | **52, 56, 55** |
| The same again | 269, 283, 286 | 231, 221, 242 | 0.82 | 42, 47, 47 | **49, 53, 55** |
| Each session a connection | 339, 352, 350 | 295, 285, 308 | 0.84 | 55, 53, 49 | 54, 54, 61 |
| `--api sdk` | 294, 332, 295 | 261, 270, 272 | 0.91 | 56, 122, 56 | **61, 61, 62** |
| `--api json` | 357, 406, 365 | 290, 288, 298 | 0.79 | 56, 311, 55 | 57, 55, 54 |
| 1,000 a second, `--connections 1` | 1,742, 2,029, 1,846 | 1,284, 1,375, 1,440 | 0.74 | 25, 26, 26 | 24, 25, 26 |

The host starved the old commit's second turn. In V, the ratios at the peak are 0.83 to 0.89, since `Verify` itself ran faster beside the new code. A signer syncs 159 to 161 times a second at the peak, and 208 to 217 at 1,000 a second. Nothing was timed in turns with AVX-512 on all the changes together.

**The median at the peak rose from 28 ms to 32 to 36.** We have not traced that. The suspects are the pace that caps the log's syncs, and acknowledgements that wait for a packet.

## Each part by itself

| Change | Gain at the peak |
|---|---|
| [The first half of a signature](spend-path.md) | 4 to 6% with AVX-512 |
| [Spreading results](spreading-results.md) | 4% at half the peak, with a part that was [applied later](two-commits-a-beat.md) |
| [Fewer packets](fewer-packets.md) | None shown; 7% at 1,000 a second |
| [The door](door-cpu.md) | 2 to 3% on many connections |
| [One log](one-log.md) | Not timed alone; 11% of the parties' CPU at 1,000 a second |

## A wrong guess

We expected redesigns around the batch to remove most of what lies outside the arithmetic. Each gained a few per cent. On a Xeon, a bare path that does only the required work of the first half still costs 1.5 V, of which five group commitments are 0.9.
