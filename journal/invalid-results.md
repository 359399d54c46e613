# Results that a party has not verified

**Stands.** The code is in `internal/party/requests`. Since [seats vote](votes-at-the-seat.md), an undo keeps no holder or share.

## The problem

A party stored whatever signature a coordinator published for an approved request, and erased the share that it kept. One dishonest coordinator could so destroy a signature that another had returned but not yet published, or block an ID that had not been signed. `TestAnInvalidResultErasesNoShare` and its two neighbours show it.

The whole cluster may spend 2 V on a signature, and spent 2.35.

## Options

Only the last was built. The costs are from [curve-backend.md](curve-backend.md) and from counting bytes.

| Option | Cost a signature | Why not |
|---|---|---|
| Each party verifies | 7 V | Three of the seven do not have the message. |
| The four signers verify in batches | 0.34 to 0.68 V | It is more than we had to save, and the other three still store anything. |
| One party verifies, or each a sample | 0.09 V or less | The attacker picks one ID. |
| Signers MAC a secret linear hash of their shares, which adds up to that of the signature | Some scalar products | A new shared secret, a scheme of our own, and results tied to batches. |
| Keep the share in memory until the stamp closes | 460 MB a party at the peak | |
| **Store the share beside the result, and verify on demand** (`a6f0f81`) | About 40 bytes of disk at each signer, dropped with the message | Chosen. |

## Why undoing is safe

Rules 11 to 13 are safe if no result is ever published. A seat that restores exactly the holder and share that it had is a seat that never got the message. `TestAnInvalidResultIsUndoneWhole` runs the two side by side.

Three details came from asking what a host or coordinator could do next:

- A dispute must be verified by the seat. Taken at its word, it would let a coordinator clear a valid result and publish another.
- A restored name stays in memory until the stamp closes. Otherwise a host could serve the old record again, and the seat would go back to an old holder.
- A result for another message than the seat's is ignored, [if the seat keeps a share](bugs/raced-result-has-few-copies.md). It used to replace the entry.

We first meant to verify only on a dispute. But if the invalid result comes just before the honest one, nobody disputes until the client retries, perhaps after the stamp has closed. So a signer also verifies when it is told a second, different result.

## What remains

- A party that did not sign has no message, so it keeps an invalid result until a takeover brings one. The four signers keep the valid one.
- An invalid result could not be undone once its stamp had closed, which [has been mended](bugs/invalid-result-outlasts-shares.md). It still cannot once its details have been dropped for lack of room.
- A coordinator that has been shown a request can still deny that ID, by seizing it with the highest ballot. It erases nothing by that.
