# Bugs planted outside the core

**Stands.** The code is in `internal/safety`.

The claim was that no bug outside `internal/safety` can give a nonce two shares. Someone who had not written the core
tried to disprove it, and did: seven of the first 38 bugs that struck gave reuse. The core now stops those seven, and
`docs/protocol.md` names what it still believes. `make mutants MUTANTS=--outside` repeats the trial in a few minutes.

## How reuse is seen

The simulator's referee was the obvious judge, and was not used. It stops a run at the first broken promise, which under
these bugs is seldom reuse, and it knows a nonce by what a party says about it. So an overlay puts a ledger inside
`frost.Round.sign`, keyed by the secret nonce. It counts every second, different share, sent or not. The overlay also
lets a run go on past every failure and panic.

Each bug meets 50 runs: the rollback, fork, clone and replay scenarios under both bindings, and eight seeds. A bug that
changes no run's trace, or signs nothing, counts as a failure of the trial. Two bugs in trusted code must show reuse, one
through forks and one through clones, which proves that the ledger can.

One scenario had to be added, `TestMemoryClonesReleaseTheSameBatches`. The older ones deal each batch to one clone, or
split the clones apart, and a fault that makes two clones differ shows best when both release.

## Results

Reuses are second shares, before and after the fix. The last column is the nonces used after it (5,466 with no bug).

| Bug | Before | After | Nonces |
|---|---|---|---|
| A block stays on the shelf when it is leased | 0 | 0 | 5,839 |
| A spent block goes back on the shelf | 0 | 0 | 5,369 |
| A batch is claimed at offset 0, whatever it says | 0 | 0 | 5,439 |
| A batch is claimed with the first block of its lease | 0 | 0 | 5,428 |
| Lease tags are not checked, and a copy of a batch is taken up again | 0 | 0 | 10,120 |
| A new block is copied into every lane | 0 | 0 | 4,956 |
| A lane's stock passes to the lanes that outlive it | 0 | 0 | 5,523 |
| A busy lane's seat is dropped, joined again and restored from a copy | not run | 0 | 2,626 |
| A spend is released twice, with another message the second time | 0 | 0 | 5,356 |
| A copy of a spend is prepared and released with another message | **3,360** | 0 | 5,626 |
| Shares do not wait for receipts | 0 | 0 | 5,489 |
| A spend starts with the receipts of an earlier one | 0 | 0 | 5,426 |
| One member's receipt is filed for all | 0 | 0 | 5,069 |
| A receipt goes to every spend under way | 0 | 0 | 5,817 |
| A receipt that is missing is made up | 0 | 0 | 5,580 |
| An item is admitted twice | 0 | 0 | 7,360 |
| A message's buffer is written to after it is hashed | **228** | 0 | 5,424 |
| A batch's items change places after they are hashed | 0 | 0 | 5,472 |
| A batch's commitments change after they are hashed | **114** | 0 | 5,418 |
| A batch's key changes after it is hashed | not run | 0 | 5,414 |
| A path is dropped after it is hashed | **162** | 0 | 5,418 |
| A child is derived from another point than its parent | **142** | 0 | 5,486 |
| A key share is wiped while a spend holds it | **228** | 0 | 5,418 |
| The signers change places after the claim | 0 | 0 | 5,467 |
| A witness claims other serials than it hashes | **8** | 0 | 27 |
| A drawn chunk is kept, and drawn again | 0 | 0 | 5,427 |
| A draw's blocks are loaded twice | 0 | 0 | 5,341 |
| A draw ends at its first receipt, and counts that five times | 0 | 0 | 5,620 |
| A draw's receipts go to every claim under way | 0 | 0 | 5,553 |
| A chunk that a move refused is kept | 0 | 0 | 5,553 |
| The reserve changes panels without a move | 0 | 0 | 5,535 |
| The deed is written only once, and spent files stay | 0 | 0 | 5,645 |
| Every new chunk has the same serials | 0 | 0 | 5,469 |
| A loaded chunk is given new serials | 0 | 0 | 5,609 |
| A witness sets every bit of its receipt | 0 | 0 | 5,549 |
| Every process has the same random stream | 0 | 0 | 5,532 |
| The reserve is told that the cluster is 2 of 3 | 0 | 0 | 5,399 |
| One party's lanes are told that the threshold is 2 | 0 | 0 | 4,812 |
| Every party has the same secret for nonces, which is zero | 0 | 0 | 5,466 |
| The core is told another cluster's ID at one party | 0 | 0 | 4,966 |
| The key store gives one copy of a party another share (trusted) | **200** | **200** | 26,213 |
| A draw needs only three seats (trusted) | not run | **60** | 5,505 |

Three bugs were written or mended after the first trial, and some were given an idle message to show that they struck.
The witness that claims other serials now stops nearly all
signing, since its digest no longer matches its peers'.

## The holes

1. **A spend shared memory with its caller**: items, messages, commitments, serials and the key share. A comment said that
   they must not change. If they did, what was granted, what was hashed and what was signed could differ. Mostly that
   takes a memory clone as well. But a caller that copies the `Spend` struct, which only `go vet` forbids, got two shares
   from one process. `Claim` now copies all of these.
2. **The digest left out the child's key.** It covered parent and path, but the child is computed from a point that the
   caller supplies. It now covers the child.

| Option for the first | Cost | Verdict |
|---|---|---|
| Name the caller as trusted | None | All of `party/lane` and the decoder's buffers would join the audit |
| Hash again before the release | A second SHA-256 of every message | Leaves a gap between that hash and the job; not built |
| Copy at the claim | About 0.6 KB more allocation a share, on 5.3 | Chosen |

`BenchmarkSpend`, three runs each on a crowded machine, before the key share's 32 bytes were copied too: steps took 3.1 to
3.9 us a share before and 2.9 to 4.0 after; offloaded, 2.3 to 2.7 and 2.4 to 2.8. The peak was not measured again.

## What stays trusted

- **The key store**, until the core came to [test each share's bond](bugs/key-share-unchecked.md).
- **`protocol/ident`**, which computes the draw's quorum and judges a panel's shape.
- **Who an incarnation is, t and n, and one step at a time.** These come from reading the code. The simulator has no TLS
  and no threads, so no bug was planted there. A wrong threshold or cluster at one party only stopped that party.

One wrong guess: giving every start of a party the same incarnation was expected to show reuse, and showed none in 8,506
nonces. That does not make it safe, since seats would come back empty. `Start` reads its own random bytes and a test bars
`Clone` from the product, so the bug left the list.

## A slip that they caught

Commit 412a51ee hashed a batch's bonds sixteen at a time, and for that moved the test behind the signing. A share was then computed from a damaged key share, and dropped before it left the core. With the bug "the key store gives one copy of a party another share", the ledger showed 200 of 24,658 nonces with two shares, since it counts those that are never sent. Nothing leaked, but only one filter stood between a fault and the key share, and rule 9 says "computed once".

We first suspected the harness's capture too, which had changed in the same hour. It plays no part: the ledger sits inside `Round.Sign`.

The bonds are now tested before the signing, as they used to be, and again after it, which catches a key share that changes in between. Each has a unit test and a planted break, so the gate sees what only the campaign saw.
