# A cancel says `never_signed`, and its repeat says `outcome_unknown`

**Found by** a model tester (the fixes to cancels and hand-overs).

**How it shows.** A cancel races its request while two parties and a coordinator are briefly paused. For 12 of 823 IDs, later cancels said `outcome_unknown`, though the stamp was open. The first answer was true, and no signature appeared.

**Cause.** `ballot.Case.Rule` says `never_signed` only if no reply shows a share. The first cancel heard four seats with none. The repeat also hears a member that had released one, for an attempt that can never finish.

**Why it is open.** There was no time to try a fix. Four cancelled seats with no share would do, whatever the others keep. But an honest member's share would then no longer outweigh [a signer that lies](bug-lying-signer-denies-signature.md), and a false `never_signed` is far worse than doubt.

**Test**, expected to fail: `TestARepeatedCancelStillSaysNeverSigned` in `internal/testing/sim`.

State: open
