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
| [The first half of a signature](../spend-path.md) | 4 to 6% with AVX-512 |
| [Spreading results](../spreading-results.md) | 4% at half the peak, with a part that was [applied later](../two-commits-a-beat.md) |
| [Fewer packets](../fewer-packets.md) | None shown; 7% at 1,000 a second |
| [The door](../door-cpu.md) | 2 to 3% on many connections |
| [One log](../one-log.md) | Not timed alone; 11% of the parties' CPU at 1,000 a second |

## A wrong guess

We expected redesigns around the batch to remove most of what lies outside the arithmetic. Each gained a few per cent. On a Xeon, a bare path that does only the required work of the first half still costs 1.5 V, of which five group commitments are 0.9.

## A second round

It [traced the slower peak](../two-commits-a-beat.md), and looked again for a structural saving. **We found none, and every bar for CPU is still missed.** These are three turns of 10 s on the same kind of machine (Zen 3), with pools of two million. `c3fd735c` also has the index of keys, and checks each key share twice.

| Load | `40d7f10b`, µs | `c3fd735c` | Ratio | Bar | p99 before, ms | After |
|---|---|---|---|---|---|---|
| `--connections 1` | 287, 265, 270 | 250, 230, 230 | 0.85 | 0.8 | 47, 44, 44 | 48, 48, 48 |
| Each session a connection | 350, 344, 358 | 316, 303, 286 | 0.87 | 0.7 | 49, 60, 48 | 51, 52, 51 |
| `--api sdk` | 308, 289, 310 | 271, 270, 256 | 0.87 | 0.7 | 56, 55, 57 | 60, 59, 58 |
| `--api json` | 366, 341, 352 | 297, 307, 303 | 0.86 | 0.7 | 59, 47, 49 | 50, 50, 98 |
| 1,000 a second | 1,818, 1,626, 1,767 | 1,222, 1,347, 1,417 | 0.76 | 0.6 | 25, 24, 25 | 24, 25, 32 |

One build's runs differ by up to a tenth, so no ratio has clearly moved. Two other series are left out, because their host starved both builds.

With AVX-512 we have only two pairs, of earlier builds, on 16 cores of a busy Xeon: 265 µs against 235, and 266 against 247. That is about 0.9, where the bar is 0.7.

**The baseline,** `732804e`, cost 1,692, 1,799 and 2,440 µs at 8,000 a second, while its pools were still filling. In turns with it `c3fd735c` cost 352, 381 and 375, which is about a fifth. The median has doubled, from 10 ms to 20.

### Where the rest is

These are sorted roughly, from one profile each of all fourteen nodes, kernel included, at `8f763da9`. The machine was a shared Xeon with AVX-512, where V was about 102 µs.

| µs for a signature | The peak, on 10,000 streams | 1,000 a second |
|---|---|---|
| Five group commitments, with their hashes | 89 | 165 |
| Nonces, shares, verifying, and summing and unpacking points | 47 | 115 |
| The public API: system calls; gRPC and our handlers | 15; 39 | 20; 105 |
| The log and the results | 16 | 150 |
| Links and the codec | 22 | 285 |
| Sleeping and waking | 11 | 190 |
| Checks, names, ticks and all else | 36 | 420 |
| **All** | **275** | **1,450** |

The first two rows are this machine's reachable roofline, 1.3 V. On shared streams the bar is about 1.7 V and the cluster takes 2.15. So the bar needs half of everything else to go, and no part of that is over a tenth of the whole.

| Tried | Its own effect | Kept |
|---|---|---|
| SHA-512 in four AVX2 lanes | Eight challenges take 5.2 to 6.0 µs, where they took 9.3. By count that is under 2% of a signature, which the cluster's runs cannot show. | Yes |
| The heap in huge pages | Coordinators 4% less at 1,000 a second, and 8% with a stream for each session; parties 1 to 2% | No. [As before](../counting-the-work.md), a fault may then compact memory. |
| The program's text in huge pages | Coordinators 4% less at 1,000 a second, and parties 1.5%; nothing clear at 12,000 | No. It depends on how the kernel was built. |
| Carrying a stream's frames past gRPC | By the profile, 8% on 10,000 streams | [Not built](../door-cpu.md#what-is-left), and it would not reach the bar |
| Doubling on other models of the curve; sliding windows, regrouped across a batch; low halves in 32-bit integers | By count, none beats the present formulas | Not built |

### 100,000 a second

With a connection for each session, the Zen signs 66,000 to 76,000 a second on 26 busy cores, and calls wait one to two seconds in the harness. Its one goroutine that schedules calls and files their answers takes about 10 µs for each. We did not split it, since by the same runs the whole load would need about 35 cores.

On shared streams, runs of 10 s had no late call. Three full minutes kept **90.5, 97.8 and 97.8%** in time, so all failed. The host held the first back. The other two missed only in their second half, and made just a third of the nonces that they used. We suspect that the pools run low while refill still yields to signing, and have not traced it.

### Interfaces and messages

[Another page](earlier-figures.md#interfaces-and-messages) has the table. Labels cost only [at the door](../door-cpu.md#counting). At 64 KiB, hashing, sealing and copying the message are about 40% of the cost, and most of the rest is that each batch has one request.

Derived keys are the widest gap among small messages. Deriving fewer than 32 in the step, without a job ([patch](cpu-against-0.5.0-few-children.patch)), cut a signer's syncs from 260 a second to 210. The cost was 583, 579 and 612 µs against 600, 596 and 595, and the p99 rose by 1 to 5 ms, so it is not applied.

## A third round

**Every bar for CPU is still missed.** Nothing on the peak's path was made cheaper. Fresh profiles at 30,000 and 40,000 a second had field multiplication and squaring at 38 to 39% of all samples, and SHA-256 at 4 to 5%. No function outside the cryptography had 3%.

With AVX-512, `40d7f10b` and `7bb26ed0` took three turns of 10 s on 16 cores of a Xeon, on shared streams. They cost 265, 272 and 273 µs against 234, 241 and 246. That is 0.89, where the bar is 0.7. The p99 was 49, 54 and 52 ms against 50, 53 and 55. One run of `roofline` there gave 1.66 V, where the cluster took 2.60.

With AVX2 we took three turns of 7 s. The host withheld 324, 463 and 124 s of CPU from the old commit, and 382, 261 and 3 from the new. So these ratios say little, and the second round's are the better ones. "Missed" means that over 1% were never signed.

| Load | `40d7f10b`, µs | `0c255fc9` | Ratio | p99 before, ms | After |
|---|---|---|---|---|---|
| `--connections 1` | 287, 358, 326 | 307, 324, 264 | 0.94 | 52, 98, 65 | 82, 107, 51 |
| Each session a connection | 445, 442, 425 | 410, 393, 323 | 0.89 | Missed, missed, 168 | Missed, 85, 53 |
| `--api sdk` | 395, 413, 344 | 348, 321, 251 | 0.81 | 283, 377, 67 | 124, 99, 59 |
| `--api json` | 436, 438, 408 | 389, 352, 312 | 0.81 | 455, 195, 141 | 283, 76, 59 |
| 1,000 a second | 2,675, 2,690, 2,198 | 1,857, 1,689, 1,514 | 0.63 | 52, 38, 27 | 29, 26, 25 |

The parties now write 4,600 bytes to disk for a signature at the peak, where they wrote 3,050.

### The second half of 100,000 a second

We had suspected the pools. But the harness had room to put off verifying fewer than the run's six million answers, and verified the rest on the cluster's cores. It now has twice the room.

| One run each, on shared streams | First 30 s | Second | Withheld, s |
|---|---|---|---|
| Before | 79.1% in time | 74.1%. The median doubled at 39 s, and stayed so. | 335 |
| After | The worst 10 s of both had 99.96% | The p99 of both was 120 ms | 1 |

The hosts differ too much for this pair to prove the cause. The run that passed made only 0.36 nonces for each share, so its pools would have lasted about two minutes.
