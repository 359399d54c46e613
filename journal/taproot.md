# Taproot

**Stands.** The code is in `internal/crypto`: `ec`, `secp`, `bitcoin`, and the files named `taproot.go`.

## The problem

Buyers asked for Bitcoin, and all our arithmetic was Ed25519's. BIP 445 is FROST3, which we had, and it allows nonces made ahead only if none is reused, which is the product. The aims were one FROST and one key generation for both curves, Ed25519's CPU within 2%, and at most 12 V for a `tr` signature, with 6 as the hope. A model on existing libraries had cost 20.

## Making the curve a parameter

| Option | Why not, or why |
|---|---|
| Generics over a curve type | Points and scalars are in wire messages and stored records, so the parameter would reach every package. |
| An interface | Every scalar passed through it escapes to the heap, on the hottest path and with secrets in it. |
| **A concrete `ec.Curve` that branches** | It allocates nothing, and package `curve` did not change by a line. |

Both curves share the containers of 64 and 32 bytes. They even share the identity's bytes, since neither x = 0 nor x = 2^248 lies on secp256k1, so no check for the identity had to learn of curves. `ec.Scalar` has no arithmetic of its own, so the compiler found every place that assumed Ed25519. A key share is kept as its bytes, so the store, the index and the bond know of no curve, and Ed25519's data is as it was.

Packing points works only on the Edwards curve. A long list of secp256k1's is sent whole, and says so in its count, which leaves Ed25519's messages unchanged. The sender tells by whether the first point is on secp256k1. A first idea, to look at the coordinates' top bits, would have failed one time in four for a batch that repeats one key.

## The arithmetic

These are the least of 12 timings on a busy AMD EPYC with AVX-512, in batches of 40, in V (52 µs there). [The patch](taproot-libraries.patch) has the benchmark.

| Choice | Base | Variable | For one `tr` signature, by sum |
|---|---|---|---|
| dcrd 4.4.1's points | 0.37, **not in constant time** | 1.79 | 16 |
| secp256k1-voi | 0.47 | 1.04 | 13 |
| dcrd's field under our engine, even with a look-up in variable time | 0.85 | 2.34 | 26 |
| Our field, portable | 0.25 | 1.06 | 10 |
| **Our field, on eight lanes** | 0.06 | 0.20 | 2 |

The sum is fourteen base multiplications (eight for nonces, six for the tweak) and six variable ones (four signers, the forecast and the check). The plan expected one of the first three rows to win. None leaves room for the rest of a signature within 12 V. dcrd's field has ten limbs of 26 bits, and suits Jacobian formulas with its own bookkeeping. We kept dcrd's scalars, which take constant time, and its points are the oracle in tests and in the harness's solver.

The formulas are the complete ones of Renes, Costello and Batina. Jacobian ones would take about a sixth fewer multiplications, but have special cases, which lanes cannot branch on and a hostile signer can aim for. The vector field is the Edwards integer back end's method, with the upper columns wrapped round before the lower ones are cut. Derived keys are not cached: a tweak costs 0.06 V, and the coordinator's last check is meant to trust nothing worked out earlier.

Go 1.26 miscompiles `a.Xor(b).And(c)` when c is in memory, into a `VPTERNLOGQ` that it cannot assemble. The digits are found another way.

## What it costs

`bin/oncesig-harness run workloads/peak.json --connections 1 --seconds 8 --scale 0.3334 --binding bip445 --path PATH`, with pools of two million before scaling, on a quiet 32-core AMD EPYC with AVX2 and no AVX-512. That is 10,000 signatures a second, refill included, and every one was verified and in time.

| Path | Portable field, V | p99, ms |
|---|---|---|
| None | 12.5 | 44 |
| `tr` | 14.4, 14.8 | 48, 50 |
| `0/*/tr` | 17.9 | 59 |

**That missed the limit of 12.** We had guessed that the portable field would just meet it, and that the measuring machine had AVX-512, and had written no AVX2 back end. The present one has ten limbs of 26 bits, since AVX2 multiplies only halves of words. By itself, on the machine with AVX-512, it takes a base multiplication from 11.3 µs to 6.3, and a variable one from 33 to 23 (the least of 150 timings; the gain is over twofold when the core's other thread is busy). The cluster has not been timed with AVX-512.

**The AVX2 back end then lost, and is deleted** ([the patch](taproot-avx2.patch) puts it back). We had timed it only on a machine that would never choose it. On an EPYC of family 25, which has no AVX-512, a base multiplication took 50 to 56 µs against the portable field's 19 to 26, and a variable one 162 to 198 against 53 to 71. We did not find why; it clears the registers' upper halves after every field operation, which that processor may charge more for. These are `tr` at 10,000 a second, with 6,000 keys and pools of a million before scaling, in turns. The host withheld 30 to 129 s of CPU in each, and only the last run was in time.

| Field | V |
|---|---|
| AVX2 | 28.1, 27.0, 28.2 |
| Portable | 17.2, 17.7, 16.8 |

So the limit of 12 is still missed without AVX-512.

Ed25519 at the peak, on the same machine in four alternating runs of 10 s, cost 241, 245, 251 and 261 µs before, and 246, 247, 256 and 265 after. The medians differ by 1.3%, which is well inside the spread, so that shows no more than that the cost is small. Alone, its last step of signing went from 0.27 to 0.35 µs, and there are eight to a signature.

go-frost takes 40 V for a 4-of-7 signature in RFC 9591's secp256k1 suite, with no tweak, network or storage (`go -C bench/peer run . -secp256k1`). ZF's `frost-secp256k1-tr` could not be fetched, so it was not timed.

## Where we depart from the BIP

The manual lists the differences, and [a second reader](runs/taproot-review.md) checked them. The tweak is inside each share because takeovers, which votes have since replaced, added shares up without knowing the key; with that part taken out, the BIP's shares match. Of its vectors, 47 shares and 23 signatures match, and 32 bad inputs are refused. Those that sum to infinity are refused by design. The rest test key material and secret nonces that a caller hands in, and nobody can hand those to a party.

Each sign is in the fingerprint of rule 8. Two clones whose shares differed in one sign would give away twice the key share's term, or twice the nonce's.

One planted break survived at first: leaving the earlier tweaks unnegated. The signing vectors cannot see it, since the test adds the same wrong offset to the expected share. The aggregation vectors do.

## Telling callers the curve

An ID is 32 bytes on both curves, and half of secp256k1's are Edwards points too. So a program for Solana that is pointed at a Bitcoin cluster could hand out addresses that nobody can spend from.

| Option | Why not, or why |
|---|---|
| Accept a signature that is valid on either curve | It is sound for a known key, but leaves derivation and addresses wrong in silence. |
| Learn the curve from the gateway | The program would then follow the wrong cluster just as silently. |
| **The caller names it, and replies about keys carry it** | A mismatch is refused by name, before any address is used. A manifest names it too. |

A client of release 0.7.0 ignores that field, and finds out only when a signature fails to verify.
