# A clone together with a fault

## The problem

Two memory clones of a party can both release a share for one claim. That is harmless while the shares are equal. But a share is d + e·ρ + λ·s·c, and the claim covered only the inputs of ρ, λ and c. If one clone computed any of them wrongly, the difference of the two shares gave the key share s, or the nonce e.

## Options

The limit was 3% of CPU and 3 ms.

| Option | Catches | Cost |
|---|---|---|
| Compute everything twice | Any one fault | The group commitment is 42% of a saturated signer's CPU, so this was not built. |
| Compute only the last step twice | A fault in three multiplications | Small, but it misses the hashes and the curve work, which are nearly all of the time. |
| Members confirm ρ, λ and c to each other | A fault before the receipts | A hash of 64 bytes for each share. Receipts must wait for the curve work. |

The last two are both kept, since each leaves a gap that the other covers. The scalars are also hashed again after the shares are made, in case memory changed between the receipts and the release.

Members may admit different requests of one batch, and must still agree on one digest. So each now prepares every request whose key it has, admitted or not. Members that grant the same claim have the same keys.

## What is left

The same fault in both computations is not caught. Nor is a change to the key share or the nonce's seed in one clone's memory, before it is read. Checking each share against its public verification share would catch both, for about as much again as the group commitment.
