# From a batch to its signatures

**Stands.** The code is in `internal/party/spend`.

## The problem

A signature cost 2.6 V at the peak, and the bar was 0.7 of that. Its first half, from making nonces to verifying, took 1.7 V. We expected most of the
excess to be structure: messages, wakes, copies, part-filled vectors and cold tables. **It was arithmetic.** Nine tenths of it is work that a bare path
must do too. So we kept the structure, and worked on the arithmetic and on repeated work. That took a tenth off this half,
or 6% off the whole, which is far less than its share of the bar.

All figures are from a shared Intel guest (Emerald Rapids, about 2.2 GHz) whose other cores were busy. V was 90 to 118 µs. Intel's CPUs take the
floating-point field, on which a group commitment costs 0.16 V, against 0.11 on Zen 5. Nothing here was timed on AMD, where the two changes to that field gain nothing.

## The count

| For one batch | Before | Now | Why it stays |
|---|---|---|---|
| Messages: batches, receipts, shares | 4, 12, 4 | The same | Rule 8 |
| Jobs | Two at the coordinator, and a part of one at each member | The same | They keep curve work out of the steps. |

| For one request | Before | Now | Why it stays |
|---|---|---|---|
| Group commitments | 5 | 5 | Rule 17, and [the fingerprint](clones-and-faults.md) |
| SHA-256 of the message, after the door's | 5 | 4 | A member takes no hash from a coordinator. |
| SHA-512 of the message | 6 | 5 | The challenge |
| Derivations of a child at the coordinator | 3, of which 2 singly | 1, on vectors | The fingerprint covers it. |
| Searches of a policy at each member | 28 | None, unless some policy disables a key or names an approver | |
| Hashes of a key share's bond at each member | 2, singly | 1, in lanes | |
| Points in the first member's reply | 2 | 1 | The coordinator has no key's point (rule 18). |
| Copies of the message at a member | 2 in the hashes, 1 in the claim | The same | [The core trusts no caller's memory](planted-outside.md). |

## The roofline, the bare path and the cluster

`go run ./bench/bare` does only the required work, for batches of 68. The cluster's columns are from profiles of all fourteen processes under
`peak.json --connections 1`, cut to 8 s and 20,000 keys, on 16 cores. Each is the mean of two runs, in turns. "After" is `7177cea5` with only these changes.

| V for a signature | Before (`7177cea5`) | After | Bare, after | Bare, with AVX2 |
|---|---|---|---|---|
| Group commitments, with their hashes and the coordinator's fingerprints | 0.94 | 0.90 | 0.97 | 1.51 |
| New nonces | 0.20 | 0.18 | 0.20 | 0.38 |
| Verifying | 0.12 | 0.11 | 0.13 | 0.18 |
| Unpacking and adding points; hashing and checking requests | 0.20 | 0.15 | 0.15 | 0.19 |
| Shares, twice, and their checks | 0.11 | 0.08 | 0.08 | 0.10 |
| Coding, names, receipts and steps | 0.14 | 0.13 | | |
| **This half** | **1.71** | **1.55** | **1.51** | **2.34** |
| Everything else, with the links and wakes that this half causes | 0.92 | 0.93 | | |

The bare path's total moves by a tenth with the machine's load, so it is no finer a ruler than that. It does show that arithmetic costs no more in
this cluster than alone. The gap that we had set out to explain came partly from a benchmark that left out the coordinator's group commitment. It now has it.

So does `oncesig-harness roofline`, which also knows Intel's field. For the whole signature at the peak it gave 1.38 V in one run on this busy machine.
By count, curve work takes about 250,000 vector operations, and four fifths of them are the five group commitments. A doubling has 924, and at best took
the time of 992. Under rule 17 this half cannot fall much below 1.3 V on this CPU.

## Each change by itself

Arithmetic was timed with the old and new code in one process, in 100 to 300 turns. The other rows are from profiles.

| Change | Its own gain | V at the peak |
|---|---|---|
| A product of limbs from 27 small products, not 36: 148 operations for 168 | 4 to 6% of curve work; 3 to 5% with AVX2 | 0.05 |
| The formulas' sums written out | 1 to 2% of a group commitment | 0.01 |
| Nonces by affine additions on every back end | 7% of new nonces; 11% with AVX2 | 0.015 |
| Both wide hashes written out | SHA-256 20%; SHA-512 13% | 0.02 |
| A gate remembers what the policies say of a client and group | From 0.034 V to 0.003 | 0.03 |
| Bonds and fingerprints in lanes, and bonds once | From 0.046 V to 0.021 | 0.025 |
| The coordinator verifies with the R and challenge that it has | | 0.02 |
| Lists of under 16 points are not packed | Unpacking had been 0.17 V at 1,000 a second | None |
| Messages of up to 1,271 bytes share a pass of SHA-256, and two of any size one of SHA-512 | Not timed apart | None |

The first row starts both columns of a pair from one shared sum. An earlier count had found that Karatsuba's method saves nothing here, because putting
the halves together costs what it gains. In this form, a product of a Toeplitz matrix and a vector, nothing is put together, and the bounds are no worse.

A bond is now checked after both passes, and no longer before each. A key share that changed at any time before that is still caught, and its share is erased.

## Whole runs

These compare `40d7f10b` with "after", so they also carry the 3% that was added between that release and `7177cea5`. The rows below the peak are one run
each, on eight cores with 5,000 keys.

| Load | `40d7f10b`, V | After, V | p99 in ms, before and after |
|---|---|---|---|
| The peak | 2.61, 2.61, 2.59, 2.59, 2.62 | 2.47, 2.51, 2.52, 2.51, 2.53 | 52 to 71; 46 to 65 |
| A new child for each request, 12,000 a second | 4.45 | 3.82 | 479; 131 |
| The same, coordinators alone | 1.59 | 1.12 | |
| 1 KiB, 12,000 a second | 3.64 | 3.59 | 49; 47 |
| 64 KiB, 700 a second, while the pools were still filling | 61 | 58 | 96; 76 |

The only pair of runs with AVX2 was short of cores, and gave 3.87 and 3.85 V. Its benchmarks promise about 0.2 V.

| The bare path | 32 bytes | 250 bytes | 1 KiB | 64 KiB | One key | Children | Batches of 3 |
|---|---|---|---|---|---|---|---|
| V | 1.42 | 1.51 | 1.58 | 7.3 | 1.55, with verifying at 0.07 | 1.85 | 3.5 |

Children were the worst gap that was ours to close. At 64 KiB the nine hashes of the message are all required, and a batch of one or two cannot fill their lanes.

## What failed, or was only counted

| Idea | Gain | Why not |
|---|---|---|
| A doubling with its products written out too ([patch](spend-path-inlined-doubling.patch)) | 1% more than the sums alone; with the additions too, less | Its 1,500 instructions would fill an older CPU's cache of decoded instructions. |
| Fewer fences in a multiplication | None | The compiler spills: 259 instructions for 240. |
| Pippenger's method for verifying | By count, 0.02 V | It needs a second algorithm and a new kind of table. |
| A Montgomery ladder | By count, under 3% of a group commitment | Our counts have all been too hopeful by more than that. |
| Scalars of our own | By profile, up to 0.035 V | They were [removed once already](sdk-calls.md), as arithmetic on secrets that saves too little. |
| `math/big` for public inversions | 3.7 µs for 5.6, so under 0.01 V | |
| No packing at all | By profile, 0.03 V on loopback | It adds 13% to the bytes between nodes. |
| Cutting jobs at multiples of eight | By count, 0.01 V | One spend would lie in two rounds, inside the core. |

## Wrong guesses

- That affine additions would save 28% of new nonces. Their working set lives in the second cache, so sums and scans cost two to three times their count.
- That 12% fewer operations in a product would save 8% of a group commitment. With the core's other thread busy, moves count as well.
- That the real path was far from a bare one.

## What would move it

IFMA multiplies limbs in two operations where floats take four, but Go's vector package lacks it. Members could check the coordinator's group
commitments in one equation, which rule 17 forbids. We know of nothing else that is worth over 2% of a signature.
