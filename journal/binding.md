# Binding: RFC 9591 or FROST3

**Stands.** The code is in `internal/crypto/frost`.

## The problem

The whole cluster may spend about 2 V on a signature, where V is one `crypto/ed25519.Verify`. The first working version,
RFC 9591 on filippo.io/edwards25519, spent 10 V on cryptography alone. Under that binding each of the four signers
checks eight points and multiplies four of them by full-size scalars, to reach the same R as the other three.

## What was measured

Both bindings were built behind one interface, and both stay in the tree. The figures are V for each 4-of-7 signature
in batches of 64: eight commitments, one Combine, four Prepare and Sign, and one Finish. Each is the median of three runs
of `go test -run - -bench Signature ./internal/frost`, on a shared 32-core Xeon with AVX-512 where V was 49 to 75 us.

| Arithmetic | RFC 9591 | FROST3 |
|---|---|---|
| filippo.io's points (fa62a1d) | 10.0 | 6.4 |
| Portable back end (961f655) | 8.7 | 5.8 |
| AVX-512 back end (961f655) | 2.31 | 1.27 |
| Bytes of commitments sent to each signer | 512 | 128 |

github.com/jeremyhahn/go-frost v0.3.0-alpha takes 28.6 V for the same signature (`go -C bench/peer run .`).

## The choice

FROST3 is the default: RFC 9591's cryptography alone exceeds the budget. RFC 9591 remains for a cluster that needs the
standard, and because it has published vectors and outside implementations. Both share the code for nonces, Lagrange
coefficients, challenges and shares, so those vectors test most of FROST3 too.

FROST3 costs three things.

- It has no published Ed25519 suite. Ours is in `docs/frost3.md`, with a vector and a second implementation on
  @noble/curves' arithmetic. We wrote both from the same page, so their agreement shows that the page is complete. It
  does not show that the suite is sound.
- A signer cannot see that its own commitment is in the sums. Rule 8 names every member's nonce in the claim instead.
- Blame needs an honest coordinator, which kept the separate commitments.

## Smaller decisions

**Sums that cancel are refused.** BIP 445 carries on with them so that a culprit can always be named. To cancel a sum a
signer must see the other commitments first, and a coordinator that leaks them could refuse service anyway. Refusing
spares a special case in the step that touches secrets.

**The factor hashes SHA-256(m).** Each signer already has that digest for the client's approval. A long message then
goes through SHA-512 once for each signer, in the challenge, where RFC 9591 needs twice. The price is a trap: the digest
must be the signer's own. One taken from the coordinator would let it vary the message under a fixed factor.

**Nonces are 252-bit SHA-256 outputs.** Each is derived twice, to commit and to sign, so sixteen times a signature.
The order is so near 2^252 that no wide reduction is needed. Signing, with its two derivations, takes 0.45 us. AES-CTR
was not tried: its key schedule cannot be wiped, and it is not constant-time on a CPU without AES instructions.

**Points travel as 64 bytes.** A compressed point needs a square root, which no batch can share and which costs about
what an inversion does, 3.5 us. A signature has 18 points to receive under FROST3, so that would add over 1 V on the
portable path. Checking both coordinates takes four multiplications.

**A failed batch is halved.** Finish splits a failing range until the bad signatures stand alone, and does not test a
right half when the left one held. One bad signature costs about one more batch's additions, and a fixed cost at each
level. A batch that is all bad costs two checks for each signature, until the coordinator goes round the lying party.

## Shortcuts not taken (rule 17)

Four signers each compute b·E, and that is 64% of what remains. None of these ways round it is a published scheme.

| Idea | Why not |
|---|---|
| One factor, or one second nonce, for a batch | Combinations of shares cancel it, which opens the ROS attack. |
| A 128-bit factor | It would halve the work, but the proofs assume a full-size one. |
| The coordinator sends R, and signers batch-check it | Any slip allows forgery. |
| The coordinator also sends 2^126·E | It would halve the doublings, but a signer cannot check it without doing them. |
