# Curve back end

**Stands.** The code for points is in `internal/crypto/curve`.

## The problem

With FROST3 on filippo.io/edwards25519, a signature's cryptography cost 6.4 V (V is one `crypto/ed25519.Verify`),
against 2 V for everything. Four variable-base multiplications were 55% of that and eight fixed-base ones 37%. The
project allows no assembly of its own, but all the work comes in batches, and Go 1.26 has `simd/archsimd`. The aim was
1.3 V with AVX-512 and 5.3 V without.

## Where it stands

V for each FROST3 signature, all parties together, at af349a5: medians of eleven runs of
`go test -run - -bench 'Signature|Step' ./internal/frost` on a busy AMD EPYC (Zen 5), where V was 35 us. Before (bb60105) is
in brackets. The CPU takes the last column; the others were forced on it, by `GODEBUG=cpu.avx512f=off` for AVX2 and by
changing the vendor test for floats. "Third round", at the end, says how. None of that round was timed on an Intel CPU.

| Batch | Portable | AVX2 | AVX-512, floats | AVX-512, integers |
|---|---|---|---|---|
| 1 | 5.58 (5.64) | 4.88 (4.84) | 4.54 (4.65) | 4.48 |
| 4 | 4.43 (4.73) | 2.24 (2.26) | 1.89 (1.99) | 1.48 |
| 20 | 4.20 (4.28) | 1.86 (1.86) | 1.08 (1.16) | 0.82 |
| 40 | 4.21 (4.49) | 1.79 (1.81) | 0.91 (1.02) | 0.69 |
| 300 | 4.20 (4.25) | 1.74 (1.75) | 0.92 (1.01) | 0.68 |

| Step, in batches of 40 | Times a signature | Portable | AVX2 | AVX-512, floats | AVX-512, integers |
|---|---|---|---|---|---|
| Commit | 4 | 0.259 | 0.108 | 0.042 (0.052) | 0.032 |
| Combine | 1 | 0.037 | 0.020 | 0.015 (0.015) | 0.012 |
| Prepare | 4 | 0.598 | 0.272 | 0.145 (0.153) | 0.107 |
| Sign | 4 | 0.008 | 0.008 | 0.006 (0.009) | 0.006 |
| Finish | 1 | 0.269 | 0.171 | 0.110 (0.115) | 0.085 |
| Finish, all under one key | | 0.133 | 0.093 | 0.068 | 0.054 |

## The second round's result

The same at 1ad2624: medians of five runs on a 32-core Xeon with a load average over 100. The AVX2 column is that CPU
under `GODEBUG=cpu.avx512f=off`. Before (a487e64) is in brackets. "Second round" says how; the sections before it
describe the first.

| Batch | Portable | AVX2 | AVX-512 |
|---|---|---|---|
| 1 | 5.75 (7.66) | 5.20 | 4.79 (5.77) |
| 4 | 4.64 (6.29) | 2.63 | 2.33 (2.46) |
| 20 | 4.27 (6.01) | 2.18 | 1.47 (1.49) |
| 40 | 4.24 (5.95) | 2.15 | 1.32 (1.33) |
| 300 | 4.32 (6.23) | 2.11 | 1.28 (1.29) |

| Step, in batches of 40 | Times a signature | Portable | AVX2 | AVX-512 |
|---|---|---|---|---|
| Commit | 4 | 0.276 | 0.130 | 0.063 |
| Combine | 1 | 0.038 | 0.024 | 0.018 |
| Prepare | 4 | 0.656 | 0.325 | 0.202 |
| Sign | 4 | 0.009 | 0.009 | 0.008 |
| Finish | 1 | 0.307 | 0.202 | 0.151 |

## The first round's result

V for each FROST3 signature, all parties together: the median of three runs of
`go test -run - -bench Signature ./internal/frost` on a shared 32-core Xeon. V was 49 to 75 us, and is timed in turns
with the work.

| Batch | filippo.io's points (fa62a1d) | Portable (961f655) | AVX-512 (961f655) |
|---|---|---|---|
| 1 | 8.7 | 7.3 | 5.8 |
| 4 | 7.0 | 6.3 | 2.65 |
| 20 | 6.5 | 5.9 | 1.49 |
| 64 | 6.4 | 5.8 | 1.27 |
| 300 | 6.5 | 5.9 | 1.25 |

| Step, in batches of 64 | Times a signature | filippo.io's points | Portable | AVX-512 |
|---|---|---|---|---|
| Commit | 4 | 0.59 | 0.47 | 0.065 |
| Combine | 1 | 0.075 | 0.051 | 0.017 |
| Prepare | 4 | 0.87 | 0.82 | 0.214 |
| Sign | 4 | 0.009 | 0.009 | 0.009 |
| Finish | 1 | 0.40 | 0.37 | 0.141 |

The AVX-512 aim is met from about 64 to a batch on a busy machine, where V suffers more than the vector code does. On a
quiet one it is 1.33 V, and comparing fastest runs 1.4 (62 us against 44). A batch of 20 pays for 24 lanes, eleven
inversions and Finish's 250 doublings. The portable aim is missed by a tenth.

## The vector field

archsimd has no IFMA and no 512-bit widening multiplication, which leaves floating point. The times are for eight
elements, from throwaway straight-line prototypes that were timed but not checked.

| Layout | Operations to multiply | Multiply | Square |
|---|---|---|---|
| filippo.io's assembly, eight times | | 115 ns | 78 ns |
| 12 limbs of 21.25 bits, exact products | 215 | 80 ns | 39 ns |
| 6 limbs of 42.5 bits, products split by FMA | 174 | 35.3 ns | 22.7 ns |
| The same, carrying with VREDUCEPD (chosen) | 168 | 34.0 ns | 22.0 ns |

Twelve limbs was the favourite, since a product takes one FMA where six limbs need four operations. But 36 times 4 is
also 144, and everything else halves: carries, additions, tables, and above all registers. The twelve-limb multiply
spilled; without spills its count suggests 43 ns, still the slower.

Three things took the six-limb count down. The high halves of a column accumulate inside the FMA that rounds them. The
rounding constants are never subtracted: each is carried into the next column, whose own constant cancels it. And with
limbs scaled by powers of 2^43 a carry is a fractional part, three operations in place of four. The formulas need factors
up to 12 times a reduced limb's size, and the layout allows just under 13.

Multiply and Square are now 68% of the profile, and run at about two operations a cycle, the limit of the two vector
ports. By count, Karatsuba would save 8% but needs four times the headroom; five limbs of 51 bits leave none for
sums; and 16-bit dot products come to about 205 operations. None was built.

## What the compiler did

The first whole version ran at 3.2 V, though its field was already at full speed in isolation.

| Change | V, batch of 64 |
|---|---|
| First version | 3.21 |
| No SSE instruction between vector ones | 1.95 |
| Multiply by rows, with operands reloaded | 1.70 |
| Loads moved inside the inlined helpers, so no spills; the last SSE instruction gone (7eca691) | 1.45 |
| Tables stored by lane, base rows taken in turn (e77c84f); eight-lane SHA-512, pooled scratch (6b705e8) | 1.33 |

- **One legacy SSE instruction costs about 130 ns** while the upper halves of the registers are in use. Go emits them
  for scalar floats, for zeroing and copying arrays, and for shift counts, even the constant count of
  `Uint64x8.ShiftAllRight`. Converting to bytes was 30% of the profile until its constants came from memory. The race
  detector's calls did the same, making the tests up to four times slower.
- **Only 15 of the 32 vector registers are allotted**, and spills go to a stack that is not 64-byte aligned. The
  prototype spilled too and was fast, presumably by luck of alignment. An atomic load between rows stops the compiler
  from keeping operands alive, and passing pointers stops it from hoisting loads.
- **Sharing the end of Multiply and Square** as a function cost 2.5%, so it is written twice.
- **Generics cost nothing measurable.** The formulas are written once over a type parameter, so each field operation is
  an indirect call. The guess was 5 to 10% on the portable path; a copy with concrete types took 265.7 us against 265.5.
  Profile-guided optimisation gained nothing either. So the formulas are not generated.

After a change of Go version, run the benchmarks: these are observations about one compiler. They affect only speed.

## Tables

Fastest runs, in us for each signature in a batch of 64.

| Choice | Options |
|---|---|
| Fixed-base window, Commit | 6 bits 3.54; **7 bits 3.31**; 8 bits 3.27, with a table of 590 KB in place of 341 |
| Sets of lanes that share a row of it | 1: 3.46; **8: 3.31** |
| Variable-base window, Prepare | 4 bits 10.23; **5 bits 9.99** |
| Batch-check window, Finish | **4 bits 6.63**; 5 bits 6.52, with twice the cache |
| Picking an entry for each lane, share of Finish | blending eight entries 19%; **transposed tables 8%** |
| Portable fixed-base window, Commit | 4 bits 23.6; **5 bits 21.9** |

The fixed-base digits are odd multiples of half the base, with the offset folded into the last row. That needs no carry,
no zero entry and no branch. Building the table takes 2.8 ms, at first use.

One pass of the vector back end costs 72 us however few lanes are filled, against 40 for one portable item and 74 for
two. So a lone item goes to the portable one, as does the odd item of a batch of 8k + 1.

Pippenger's method was estimated and not built: nothing at 64, and about 1 us a signature at 300.

## The portable path

| Field | Prepare | Commit | Finish |
|---|---|---|---|
| Our own, in Go, with unreduced sums (e77c84f) | 42.9 us | 23.6 us | 19.7 us |
| **filippo.io's** (8b8397c) | 38.6 us | 22.3 us | 17.7 us |

Our own field was a wrong guess, from a misread benchmark that showed Go multiplying as fast as filippo.io's assembly.
It takes 20 ns against 14, because the compiler does all 25 multiplications first and spills them. What remains is 56%
in that assembly, 11% in additions that always carry, and 11% in constant-time table scans. Reaching into the library's
limbs with `unsafe` might save a tenth, and would rest key safety on its private bounds.

curve25519-voi, with its AVX2 assembly, takes 8.8 us for a base multiple, 35 for a variable one and 14 for each
signature checked (`go -C bench/peer test -bench .`, V = 54 us). That sums to 4.2 V, which looks better. But it takes
points only in compressed form, so about 20 square roots and as many unshared inversions would return. Its last version is
from 2023. Without its assembly it is no faster than ours.

## How it is checked

- Every operation is compared with filippo.io's on every back end, with awkward scalars, small-order parts and every
  base-table entry, and is fuzzed under both builds.
- `TestLimbBounds` follows the worst case through the vector multiplication. `TestFormulasStayInBounds` runs the real
  engine on a field that tracks sizes, and shows that the formulas stay within what was proved.
- The same field records each operation and address of a fixed-base multiplication, and they do not depend on the
  scalars. The look-ups read whole rows. Timing was not measured statistically, and no vendor promises that floating
  point is constant-time; we rely on there being no subnormal value.
- Once, 8.6 million multiplications were cross-checked on 32 goroutines under constant garbage collection and profiling
  signals, in case preemption lost a vector register. None differed. libsodium and OpenSSL accepted all of 400 signatures.

## Second round

AMD's Zen 2 and 3 have no AVX-512, and there the whole cluster cost 8.7 V a signature on the portable code.

### AVX2

The first round guessed that an AVX2 back end would share little but the idea. It shares the limbs, the bound proof and
the whole engine. A carry takes four operations for three (add and subtract a rounding constant), and a limb becomes an
integer by being added to a constant whose last place is its unit. The first version cost 2.2 V, 1.7 times AVX-512's.

A ten-limb field on VPMULUDQ was not built: by count it takes about 260 operations to our 174, and ours divide evenly
between Zen's two multiplying and two adding pipes. A six-bit base window was not built either. By the profile it would
save 2% here, and it doubles the cross-lane permutations, which Zen is slow at.

Many of archsimd's 256-bit operations need AVX-512, an arithmetic shift of words for one, and this CPU would run them
without complaint. So `TestAVX2NeedsNoAVX512` reads the test binary's machine code; it fails when that shift is planted.
The tests of `curve` and `frost` also passed under valgrind, whose CPU has AVX2 and nothing wider.

With AVX2 there, a batch or a remainder of two to four items goes to it on AVX-512 CPUs too.

### The portable field

The first round gave up on a field in Go because the compiler did all the multiplications first and spilled them. But it
never moves a load before a store, so a store after each row holds the next row back. Prototypes, timed but not checked,
for two independent operations, as medians of seven noisy runs:

| Field | Multiply | Instructions | Square | Instructions |
|---|---|---|---|---|
| filippo.io's assembly, five limbs | 48 ns | 169 | 35 ns | 130 |
| Go, five limbs | 58 ns | 284 | 41 ns | 187 |
| Go, four words, by columns | 49 ns | 200 | | |
| **Go, four words, by rows** | 39 ns | 182 | 29 ns | 126 |

Four words need 20 multiplications for 25, and many of their instructions are register moves, which cost next to nothing.
The price is arithmetic of our own under every nonce. Its rare carries are tested against math/big with words at their edges.

| Change, in V for one step | Commit | Prepare | Finish |
|---|---|---|---|
| filippo.io's field (a487e64) | 0.456 | 0.792 | 0.376 |
| Four words (a50eca6) | 0.375 | 0.675 | 0.309 |
| Table scan by `subtle.ConstantTimeSelect`, unrolled: every load was hoisted and spilled | 0.393 | | |
| The same with a store after each entry, and a cheaper negation | 0.315 | | |
| Large batches added in affine Weierstrass coordinates (93a6368) | 0.281 | | |
| A sum and its difference in one call (e062655) | 0.279 | 0.643 | 0.303 |

The affine form gained 11%, half of what a count had promised before the scan got cheaper. It suits only this back end:
its x is a sum of earlier x's, which the vector fields would have to carry, and one inversion a row is too dear beside
eight lanes. A scan that stores each entry at a secret offset within one cache line would be faster still, and is not
constant-time.

### The vector fields

Each inlined helper had left a no-op behind, about 50 in a multiplication. The generator now writes the operations out.

| Change, in V for one step | AVX2: Commit | Prepare | AVX-512: Commit | Prepare |
|---|---|---|---|---|
| With helpers (a50eca6) | 0.144 | 0.343 | 0.068 | 0.208 |
| Written out: 340 instructions become 291, and 347 become 273 (93a6368) | 0.139 | 0.329 | 0.064 | 0.200 |
| A sum and its difference in one call (e062655) | 0.134 | 0.329 | 0.067 | 0.212 |
| Nonces multiplied straight from their bytes (1ad2624) | 0.130 | 0.325 | 0.063 | 0.202 |

The AVX-512 differences are no larger than the noise between runs, and the whole gain there is 1%. A doubling is about
980 vector operations and takes 196 ns, which is the two ports' limit, so instructions that use no port were already free.

### Counted and not built

| Idea | By count or profile |
|---|---|
| Karatsuba, one level or of arbitrary degree | 138 operations, the same as the schoolbook's, once both halves of each column are recombined |
| Seven limbs, with the low halves from 32-bit multiplications | Over 200 operations for 168 |
| A Montgomery ladder in Prepare | 5M + 4S a bit, the same as the windows' average |
| Pippenger or Bos-Coster in Finish | About 3,100 additions at 40 signatures, the same as Straus |
| A half-size lattice split | It halves the doublings of one check. Prepare computes, and Finish already shares its doublings. |
| Faster inversion | Inversions are 1.8% of the AVX-512 profile at 40 |
| Scalars of our own | filippo.io's take about 4% |
| Four-lane SHA-512 | SHA-512 is 2.5% of the AVX2 profile |
| The coordinator computes each R, and signers check them in a batch | About 1.5 V less on the portable code and 0.35 V with AVX-512, but rule 17 has each signer compute R |

## Third round

On Zen 5 the cluster spent 148 us on a signature, and its profiles put about 62 of them here. The benchmark took 35 us for
the same work, and 60% of that was the field's Multiply and Square.

### What the CPU and Go 1.27 offer

The hope was IFMA. Go 1.27.3's archsimd has neither that nor a 512-bit widening multiplication. It does allot 31 vector
registers, which code written for 15 does not use: a signature takes 0.70 V against 0.69. So the Makefile leaves the
toolchain alone. But 1.27 renamed the loads, stores and several operations, and `make build` failed with it. Loads are now
pointer casts, the other names are in a file for each release, and a later release gets the portable code, not an error.
We have since deleted the files for 1.27. They were 2,023 lines that no check compiled, so that release gets the portable code too.

The other guess was that code tuned for Intel's two ports would leave Zen's four pipes idle. Loops of single instructions
showed something more useful: VPMULLQ, the low 64 bits of a product, takes three steps on Intel by its manuals, and here
one, two to a cycle. It shares the two pipes of FMA; shifts and conversions have the other two.

### A field of words and estimates

Splitting a product exactly in floating point takes four operations. But the high half need not be exact if the low 64
bits are: one FMA estimates it, and a multiplication and an addition of words give the rest. That is three operations, and
a column may now have 112 bits, so five limbs do for six. Times are for eight elements, on a quiet core at 4.5 GHz. The
first two designs for integers were throwaway prototypes, timed but not checked.

| Field | Operations to multiply | Multiply | Square | Doubling |
|---|---|---|---|---|
| Six limbs of split floats | 168 | 13.0 ns | 9.7 ns | 84 ns |
| Five limbs, one exact carry from limb to limb | 122 | 13.6 ns | 11.8 ns | 77 ns |
| Five limbs, two carries with all limbs at once | 130 | 10.7 ns | 7.7 ns | 64 ns |
| **The same, with the estimate's constant cancelled inside a double shift** (af349a5) | 125 | | | 60 ns |

The exact carry has the fewest operations and lost on its chain of about 80 cycles. By count the integer field would take
187 steps on Intel against 168, so both stay, and the vendor decides. The standard library and x/sys do not give the vendor,
hence klauspost/cpuid. Either back end is tested on any CPU that can run it. Zen 4 is assumed to be like Zen 5.

The first proof failed: with the formulas' factor of 12 an uncarried limb could pass 2^63 by 2%. But these limbs start out
positive, so a difference is no larger than its terms. The test now follows both signs, and the formulas need only 6.

| Change | Time |
|---|---|
| The integer field behind the generic formulas | 31 us a signature, with spills (see below) |
| Formulas written out, with sums taken from registers | Doubling 67.5 ns, then 63.8 |
| Each sum moved up to the product that it needs | Doubling 60 ns; addition 89, then 85 |
| That order for the other fields too (28795d7, undone) | The portable addition 6% slower |
| Look-ups written out, in functions that are given plain pointers | Base row 31 ns, then 21; table entry 26, then 19 |

The generator reads the formulas from group.go, so they are still written once, and the bounds test runs the same text.
The floating-point formulas only lose their indirect calls: written out they would be about 4,000 instructions, more than
the decoded-instruction cache of most Intel CPUs and of Zen 3.

A doubling takes 266 cycles, and its instructions with all their dependencies removed take 215. To see what order could
gain, a list scheduler wrote them as assembly, outside the tree: 286 cycles as they stood, 273 with 14 registers and 248
with 30. Go's code already matches the second, and 7% on Go 1.27 alone did not seem worth a scheduler. Doubling limbs by
shifts, and other orders of the last carry, changed nothing.

More of what the compiler does:

- **An inlined operation is scheduled after everything else that is ready.** A one-line stand-in for a renamed shift made
  Square spill. So the integer field is generated once for each release.
- **Addresses derived from an indexed pointer are all worked out first, and spilled.** The first unrolled look-up took
  47 ns. Passing the pointer to a second function cures it.
- **Two logical operations become one only on signed vectors**, and then fail to assemble if an operand is in memory.

### Everything else

| Change | Before | After |
|---|---|---|
| SHA-256 in sixteen lanes, 37 bytes (a nonce) | 67 ns | 26 ns |
| The same, 250 bytes | 191 ns | 74 ns |
| Reducing a SHA-512 digest by the order's form, in place of five Montgomery products | 110 ns | 38 ns |
| Those two, and the digits of eight scalars cut from one word at a time (a2ca024) | 23.9 us a signature | 22.5 us |
| One term in Finish for each key, where all 40 signatures have the same (28795d7) | 3.0 us | 1.9 us |

Unrolling both hashes' rounds by eight gained nothing that the noise did not hide, and was not kept. Where integers are
used, a remainder of two to four items no longer goes to AVX2, since a pass of eight is the quicker: 1.48 V at four, for 2.00.

The tests of both packages pass under Go 1.27.3, under valgrind (AVX2 only) and under constant garbage collection and
profiling signals. Each of the seven fuzz targets ran for 20 seconds.

### Counted and not built

Doublings and additions, with their look-ups, are now about three quarters of the profile.

| Idea | By count or profile |
|---|---|
| Affine chord additions in Commit, as the portable code has | A fifth fewer operations, half of which an inversion for each row takes back: about 0.4 us a signature |
| A base window of eight bits | 31 additions with scans twice as long, the same as 36 |
| Affine tables in Prepare | They save 650 ns a pass and cost 800 |
| Even table entries by doubling | 0.3% of Prepare |
| Doubling on an isogenous Jacobi quartic or double-odd curve | About the same operations, before converting for each addition |
| Folding rule 18's factor of 8 into b | D and E are hashed, so their products are needed anyway; R's three doublings are 1% |
| Scalars of our own in Sign | About 0.1 us a signer, for new arithmetic on key shares |
| A faster inversion | Under 1% at 300 |
