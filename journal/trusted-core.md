# A trusted core that distrusts its callers

**Stands.** The code is in `internal/safety`. A clone together with a fault, which this page leaves open, [is now defended](clones-and-faults.md).

## The problem

At `1aa62fc` the proof of "no nonce twice" ran through four packages and the daemon, and several of its steps were held only by a comment. Reading for what a slip elsewhere could do gave this list. Each would have reused a nonce with every seat behaving correctly.

| A slip in | Such as | What stops it now |
|---|---|---|
| Wiring | Handing `lane` or `reserve` a receipt that nobody authenticated | Only `Verify` makes a `Receipt` |
| Wiring | Starting two processes from one seed, which brings seats back empty | `Start` reads its own random bytes |
| Pacing | Delivering a drawn block to another lane than the draw named | A `Block` carries its lane, and `Claim` compares |
| Storage | Listing a chunk under the new panel although its move was refused | A custody tag |
| Storage | An index that wraps, so that a chunk's blocks lie outside its span | `NewChunk` refuses |
| Lane forming | Changing the slice of seats that a joined panel shares | A seat copies its panel |
| Anything | Releasing twice, or on an erased block | `Release` refuses |

`5b1e4c5` gathered the proof in `internal/safety`: about 1,100 lines. On the peak workload, in three alternate 12 s runs on an otherwise idle machine, a signature cost 3.08 to 3.31 V before and 3.07 to 3.22 V after; the parties took 191 to 211 us and 190 to 211.

## Keeping storage outside

Moving the functions was not enough. After a restart, only the deed says which panel holds a chunk, so the code that writes the deed was trusted.

| Option | Outcome |
|---|---|
| Move the deed into the core | Not built. It brings the disk, write ordering and timers with it. |
| Mask each chunk's secret with a key of its panel, so that the wrong panel yields unrelated nonces | Not built. The format would stay, but a slip would show as bad shares and an accused party, and the argument needs a paragraph. |
| **A MAC over chunk and panel, issued at birth and for a granted move** | Chosen. A slip is a refused draw. It costs 16 bytes a chunk and a new deed version. |

Chunks in an old deed have no tag and are never drawn. Nothing is lost: their witnesses were processes of the old release, which have ended.

## What types cannot do

Go cannot export a name to some packages only, and the simulator must choose incarnations' seeds. So `Clone` is exported, and a test parses the product to show that nothing calls it or `frost.NewNonces`. The core also believes its caller about two things that matter only if memory is cloned as well: that a key share is the one its public hash names, and that a batch's bytes do not change after the claim. Copying every message would close the second, at an allocation a request.

`TestNoCallerCanReuseANonce` hands any chunk to any panel, any block to any lane and any receipt to any spend, across a fork and a memory clone. It fails when the custody check, the lane check or the receipt check is removed.

## Receipts do not cover R

Two memory clones release the same bytes only if both compute correctly. One fault in either gives two shares under one nonce. We weighed having receipts cover each group commitment and challenge, and did not build it:

- Receipts would wait for the curve work, which now runs beside them.
- Members admit different requests, so one digest for the batch would not match. Four bytes a request make 48 bytes a signature, and computing R for refused requests hands strangers our cores.
- A fault in the last three multiplications leaks just the same, and no receipt can cover those.

The threat model lists it as not defended.

## Work under the mutex

A profile at the peak put a quarter of a signer's CPU in steps, which take turns. No function stood out: hashing, nonce derivation, the shares and the map of names each took a tenth to a fifth.

| `BenchmarkSpend`, 256 requests a batch, three runs on a crowded machine | In steps, a share | In all |
|---|---|---|
| Everything in steps | 3.3 to 3.9 us | 13.5 to 15.9 us |
| Hashing and shares in jobs | 1.9 to 2.0 us | 12.5 to 13.4 us |

Rule 11 wants a share kept in the step that releases it. So the job computes shares once all receipts are in, and the next step asks the seat again and drops those that it no longer admits. The job takes a copy of the block's key: a lane that ended meanwhile would have wiped it, and a share under a zero nonce is the key share.

Our first version used jobs for every large batch. Each job queues behind other batches' curve work, and the simulator's overload and one-core scenarios failed. We then used jobs from 80,000 shares a second. A profile of a 4-core signer with slow cores, in a cell at 150,000 a second, showed that this was never reached although steps took 52% of the time, a quarter of it in that work. The threshold is now 40,000. Its effect on a cell's capacity has not been measured.
