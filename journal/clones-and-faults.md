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

The machines' rows are one run each, at 30,000 a second with 1,500-byte packets and 0.1% loss, so their differences are within what such runs vary by. The simulated ones are exact, and bisect to that commit. The cost is over 3 ms whenever there is a queue, so it went. The second computation went with it, since alone it covers very little. A clone together with a fault is thus undefended, and the threat model says so.

Confirming to the nearest member only would cost almost no time. It would not hold if that member were broken too, and we did not build it.

## What even that design left

The same fault in both computations is not caught. Nor is a change to the key share or the nonce's seed in one clone's memory, before it is read. Checking each share against its public verification share would catch both, for about as much again as the group commitment.
