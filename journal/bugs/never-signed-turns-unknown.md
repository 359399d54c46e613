# A cancel says `never_signed`, and its repeat says `outcome_unknown`

**Found by** a model tester (the fixes to cancels and hand-overs).

**How it shows.** A cancel races its request while two parties and a coordinator are briefly paused. For 12 of 823 IDs, later cancels said `outcome_unknown`, though the stamp was open. The first answer was true, and no signature appeared.

**Cause.** `ballot.Case.Rule` says `never_signed` only if no reply shows a share. The first cancel heard four seats with none. The repeat also hears a member that had released one, for an attempt that can never finish.

| Option | Verdict |
|---|---|
| Four cancelled seats with no share will do, whatever the others keep | No. An honest member's share would no longer outweigh [a signer that lies](lying-signer-denies-signature.md), and a false `never_signed` is far worse than doubt. |
| The repeat is `retry`, in doubt | Kept, since [only proofs are final](../only-proofs-are-final.md). It contradicts nothing. |

**What is left.** A worker that lost the first reply cannot get `never_signed` again while that member is in reach. Like any ID with no signature, this one gets `outcome_unknown` once every party has forgotten it.

**Test.** `TestOneShareKeepsEveryCancelFromNeverSigned` in `internal/testing/sim`.

**Since then** `never_signed` [takes every seat's word](lying-signer-denies-signature.md), so the first cancel is in doubt too.

State: fixed
