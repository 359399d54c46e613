# CPU for each signature, fourth round

**Stands in part.** AES is still the standard library's. [One loop](wakes.md) has replaced the timers and readers that are tuned here.

## The problem

The peak cost 2.75 to 2.83 V with AVX-512 and 3.05 to 3.25 V with AVX2, against aims of 2.0 and 2.7. Parties were three
quarters of it. **Both aims are still missed.** With AVX2 the microseconds fell by 7 to 12%, and the cost in V by 0 to 7%.
With AVX-512, on a busy machine, the scaled profiles fell by 4 to 10%.

**Every figure for the new code on this page includes AES code of our own that was then removed** (see below). The tree was not timed
again without it. By the profiles it costs about 3% more than these figures with AVX-512, and up to 2% more with AVX2.

## How it was measured

`perf` sampled all fourteen processes, kernel included, during the peak on shared streams. The machine was a Zen 5 shared
with other work, where V was 55 to 68 µs. Each profile is scaled so that the point formulas, which did not change, take the same time.
That removes the clock's noise but not the memory's: one binary gave 178 and 196 µs ten minutes apart.

So a small choice was settled within one run. A wrapper gave the odd nodes one build or setting and the even nodes
another, and signers were compared with signers. Two halves with the same code agreed to 1%.

| µs a signature | 731019e, three runs | 41d1630, one run | 731019e at 100,000/s |
|---|---|---|---|
| Parties: group commitments, with their hashes | 34 | 33.2 | 32.3 |
| New nonces | 9.4 | 9.1 | 11.2 |
| Steps | 33 to 35 | 30.5 | 31.9 |
| Decoding | 5.1 | 5.1 | 4.2 |
| Datagrams, with their system calls | 11.6 | 9.7 | 7.3 |
| Writing and reading results | 9.3 to 10.1 | 7.5 | 8.0 |
| Journal | 5.2 to 5.9 | 5.4 | 4.0 |
| Waking and sleeping, with the runtime's monitor | 19 to 21 | 15.4 | 7.2 |
| Collector and the rest | 5.9 | 5.0 | 7.7 |
| Coordinators: verifying | 8.4 | 8.2 | 8.0 |
| Steps and decoding | 13.3 | 13.4 | 11.5 |
| Datagrams | 7.6 | 5.7 | 5.2 |
| Public API | 9.4 | 8.6 | 8.0 |
| Waking, and the rest | 7.4 | 7.8 | 4.8 |
| **All** | **181 to 185** | **165** | **151** |

The machine could not carry 100,000 a second beside its other work, so the last column is of an overloaded cell.

The second column is the best run. Two later pairs, in turns, gave 192 and 194 µs for 731019e, and 176 and 187 for 02688cd.
Unscaled, those were 3.19 and 2.93 V against 2.89 and 2.98.

On a machine with AVX2 alone and no other work, in turns, without the harness's safety checks. The peak ran for 15 s, and the higher load for 8.

| | CPU | In V | p99 |
|---|---|---|---|
| 731019e | 270, 233, 220 µs | 3.52, 3.47, 3.25 | 39, 35, 34 ms |
| da55280 | 224, 218, 207 µs | 3.07, 3.37, 3.23 | 34, 33, 32 ms |
| 731019e again | 257, 246, 252 µs | 3.18, 3.04, 2.94 | 37, 36, 37 ms |
| 02688cd | 222, 214, 228 µs | 3.18, 3.05, 3.00 | 33, 33, 34 ms |
| 731019e at 80,000/s | 261, 208, 215 µs | 2.84, 2.25, 2.38 | missed: 73%, 98.5% and 97% in time |
| 02688cd at 80,000/s | 227, 221, 220 µs | 2.62, 2.58, 2.75 | 85, 59, 55 ms |

V is timed during the run, and in the second set it fell with the cost, from 83 µs to 72. We do not know why. At 80,000 a second the
new code kept the promise three times and the old never did, yet it was no cheaper in two pairs of three; a cell that is behind makes larger
batches, which may explain that. Both later commits also hold other changes, to the API and the coordinator.

## What was kept

| Change | Measured |
|---|---|
| One lazy timer for all datagram sessions; readers that do not wait for their step; one timer for the journal's notes (16546a8) | Waking 16.5 to 13 µs |
| Parties on three threads, or two when idle, in place of four and three (6790f7e) | 13 to 11.5 µs |
| A batch's cache misses overlapped (03c9cf6, da55280) | Steps 34 to 30.5 µs, with the next row and our own tags |
| Scalars kept out of Montgomery form, and SHA-512's lanes filled by vector code (68b3b24) | Sign 0.0060 to 0.0050 V; Prepare about 3% less |
| The AVX2 base table in bytes, with a window of 7 for 5 (9864647) | A fifth off new nonces |

**Timers.** Nearly every packet moved its session's timer, and Go wakes a thread to watch each such move. A signer slept 55
times for each round of batches, at about 30 µs a time.

**Misses.** A load that missed took 300 to 400 ns here, and 16 to 34 among a dozen independent ones. The earlier
loops that touched memory ahead did too much between loads to overlap many. We expected 8 µs from this, and the first profile
showed none. The key table held its chunks by pointer, and Go's nil check read each chunk's first byte: a miss that no line of source shows.

**The base table.** A shuffle of bytes chooses among 16 entries for 32 lanes, where one of words chooses among 4 for 4. Eight
sets of lanes are looked up together, and 36 additions do for 50. The whole row is still read, whatever the digits.

The scheme's values did not change: the vectors of RFC 9591 and of FROST3 pass as they were.

## Our own AES code, built and removed

060eada and da55280 had GMAC and CTR on four blocks at once, and approval tags straight from the AES instructions, all
equal to the standard library's bytes. Pages got a second sealed version, whose IV was HMAC(identity, GMAC(plaintext)).

| | Standard library | Ours |
|---|---|---|
| Both passes over 1,400 bytes | 1.01 µs | 0.31 µs |
| Sealing results, for each signature | 3.0 µs | 0.9 µs |
| An approval tag, fourteen to a signature | about 75 ns | 34 ns |

That is about 5 µs a signature with AVX-512, or 3%, and less with AVX2. It reached no aim, and a well-kept library is worth more.
By count, the second version would have kept a little over 1 µs with the library's GMAC, which does not pay for a new stored format. So all of it went.

## What was not kept

| Attempt | Measured | Why not |
|---|---|---|
| The AVX-512 base table in 16-bit quarters, window 8 (9864647, undone in a47e1a2) | 8% off new nonces, 0.7 µs | The table grows by half, and the look-up waits for the cache. |
| The AVX2 formulas with their sums written out | Sums and calls took 6.2% of the benchmark, for about 4% | It was slower. |
| Profile-guided optimisation | Signers 104.4 to 101.5 µs; coordinators no change | For 2%, every build recompiles the standard library from a profile that goes stale. |
| Huge pages, by `MADV_COLLAPSE` from a background thread | Parties 3% less, net | Each page took milliseconds to join, during which whatever touches it waits. In coordinators, whose heaps were still growing, it cost 6 µs. |
| A small heap (collecting at 15%), so that new memory is warm | Steps no faster; the collector 1.7 to 17.6 µs | It also spoke against recycling each batch's arrays, which was not built. |
| Signers on two threads | Another 2.5 µs | p99 was 49 ms against 44, in one run each. |
| A bit sieve for names repeated within one message of results (03c9cf6, replaced in f4fb3c8) | A test with 10,000 in one call ran over ten times longer under the race detector | Its fallback scan was quadratic. |
| `math/big` for inversions | 3.0 to 3.8 µs against 3.4 to 4.2 | No gain. A binary GCD of our own might save 1 µs a signature. |

## What is left

Arithmetic is 50 µs of the 165, and about 1.7 V with AVX2. Of the rest, no line of the profile with one cause is over 4 µs.

- **Signers checking a coordinator's R in a batch** was counted again, and not built, since rule 17 has each signer compute it.
  A check of 480 takes about 2.8 µs a signer by Pippenger's method, against 6.5 to compute. The coordinator must then compute R, and
  each signer unpack it, which leaves about 6 µs, or 0.25 V with AVX2. That would reach neither aim.
- **The three parties that do not sign** cost 16 µs, to keep every result so that a lookup works with three down.
- **A round of batches every 24 ms**, not 16, would save perhaps 4% by the figures in [batching.md](batching.md), and take the p99 past 35 ms.
