# Three restored disks lose a signature whose signers never stored it

**Found by** the gate's `deck network`, once, before the vote had landed. Seven of 3,857 signatures got `outcome_unknown` after they had been given.

In the episode `restore-3-apart`, parties 1, 4 and 7 were paused for 1.2 s. As they woke, 2, 5 and 6 were cut from the other four. By the audit records, one lost request was spent first on {2,3,5,6}, and then signed by a hedge on {1,3,4,7}. Parties 2, 5 and 6 were restored 0.3 s after the answer. All four signers lived, and none had the signature.

**Cause,** by reading. The coordinator sends a chosen signature neither to the seats that should learn it by themselves, nor to parties that seem behind. It answered on two disks of the three, and never looked again at who had it. We have not shown which of the two rules left out which signer.

**Fix.** A signature that was given, and that fewer than t parties have acknowledged once each has replied or has had half a second, is sent once more to all the rest. The first fix went by the timer alone. A second reader found that it missed members which reply that they have stored nothing. **The episode has not been reproduced,** so nothing yet shows that this was the whole cause.

**Test.** `TestASignatureThatFewHaveSyncedIsSentAgainToTheRest` and `TestASignatureThatTwoMembersDeclinedIsSentToTheRest` in `internal/coordinator/call`, which failed without it.

State: fixed
