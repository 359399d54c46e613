# A clone together with a fault

**Stands.** The coordinator's fingerprints are rule 8. The first defence, in which members confirmed their challenges, is gone.

## The problem

Two memory clones of a party can both release a share for one claim. That is harmless while the shares are equal. But a share is d + e·ρ + λ·s·c, and the claim covered only the inputs of ρ, λ and c. If one clone computed any of them wrongly, the difference of the two shares gave the key share s, or the nonce e.

## The first defence

The limit was 3% of CPU and 3 ms.

| Option | Catches | Cost |
|---|---|---|
| Compute everything twice | Any one fault | The group commitment is 42% of a saturated signer's CPU, so this was not built. |
| Compute only the last step twice | A fault in three multiplications | Small, but it misses the hashes and the curve work, which are nearly all of the time. |
| Members confirm ρ, λ and c to each other | A fault before the receipts | A hash of 64 bytes for each share. Receipts must wait for the curve work. |

We built the last two together, since each leaves a gap that the other covers. The scalars are also hashed again after the shares are made, in case memory changed between the receipts and the release.

| Measured | Before | After |
|---|---|---|
| Share of a saturated signer's CPU: hashing the scalars twice | | 0.7% |
| The same: the second computation of each share | | 0.6% |
| A batch at one signer, at 28,000/s, with members 20 ms away: median; one in a hundred | 26.9; 35.1 ms | 27.7; 38.2 ms |
| A whole cluster at 30,000/s over three sites: p50; p99 | 47.1; 89.1 ms | 48.1; 90.1 ms |

Each is from one run on a quiet machine. Its arithmetic was slow, so with AVX-512 the CPU's share may be up to twice as much. One cost remains: a member that is short of cores now also holds up the others' receipts.

Members may admit different requests of one batch, and must still agree on one digest. So each now prepares every request whose key it has, admitted or not. Members that grant the same claim have the same keys.

## Why it was taken out again

The design is commit `0b4c70d`. It looked to be just within the limit, so it was kept for half an hour. But those figures are of a calm cluster. A receipt used to cross the network while its batch waited for a core. Now the two waits came one after the other, and the wait for a core is longest just when parties have died.

| | Without | With |
|---|---|---|
| Simulated `three-cut-off`, worst of ten seeds | 99.17% | 98.03% |
| Simulated `jitter`, worst of ten seeds | 99.34% | 97.37% |
| Seven 4-core machines, three cut off: first tries; retries | 99.78%; 99.46% | 99.68%; 99.25% |
| The same: p99 in the second after the fault | 166 ms | 283 ms |
| The same: the parties' CPU for a signature | 119 us | 131 us |

The machines' rows are one run each, at 30,000 a second with 1,500-byte packets and 0.1% loss, so their differences are within what such runs vary by. The simulated ones are exact, and bisect to that commit. The cost is over 3 ms whenever there is a queue, so it went. The second computation went with it, since alone it covers very little.

Confirming to the nearest member only would cost almost no time. It would not hold if that member were broken too, and we did not build it.

## The defence that stayed

The members need not tell each other what they computed. They need only one value that both clones must match, and the claim can carry it. So the coordinator computes each signature's scalars, and sends a 16-byte fingerprint of them. A member still computes its own, and compares after it has made the share. Two clones that both release had one claim, so one fingerprint, and so the same scalars. That holds whatever the coordinator sent: a lie only stops the batch. Receipts leave as early as before.

| Choice | Rival | Why |
|---|---|---|
| A fingerprint for each request | One for the batch | A member prepares only what it admitted. One hash would make it do curve work for refused requests, and for keys that it lacks. |
| 16 bytes | 32 | A fault must hit a given value, which takes 2^128 tries. |
| The coordinator works in a job | In its step | A batch of large messages would hold up every call. A lane's leases now queue behind its batches, since one that overtook a batch could give up its block. |
| The second pass derives the nonces again | Copy them | A flipped bit in one clone's nonce shows that bit, and many such bits give the key share. |

One guess was wrong. A wrong binding factor in one of two clones does not give the solver the key share, since it brings in e as a second unknown. It takes a third share. The test uses three clones for that fault.

## The cost

The coordinator does one signer's public curve work for each signature, before the batch leaves, and derives each child key a second time.

`bin/oncesig-harness run workloads/peak.json --connections 1 --seconds 15` ran on one 32-core machine, for a65fb67 and ea08ded in turns. Keys were skewed, and every signature was verified. Every request of every run was in time.

| | Before | With fingerprints |
|---|---|---|
| p50, ms | 29.9, 29.9, 30.2 | 33.3, 31.0, 31.2 |
| p99, ms | 44.0, 44.5, 44.5 | 49.1, 45.1, 45.1 |
| CPU for a signature, in V | 3.17, 3.40, 3.13 | 3.73, 3.65, 3.76 |

## What is left

The same fault in both passes is not caught, nor a second fault that skips a comparison. Nor is a change to a block's seed in one clone's memory. That gives a share under an unrelated nonce, which says nothing of the key share.
