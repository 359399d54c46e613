# `--unfinished` could pass over an epoch that had made keys, or went on to

**Found by** a model's review of [the first fix](unfinished-accepted-after-handover.md).

**How it showed.** By reading, and then in tests. Four parties of a whole epoch on empty disks said that its handover had never ended. And a handover could end after the operators had signed to pass over it, if the lost party came back. Either way the further successor lacked that epoch's keys.

**Cause.** An empty disk's word counted. And the evidence was about the past, while the signature holds for good.

**Fix.** A party's signed answer says whether its disk is known to be new or whole, and only then counts. The signing command also tells the operator's own party, which records it and from then on ends no handover and makes no key. Each of those takes all seven, so one of the four signers is enough. Only its own operator can tell a party so, or one stolen admin key could.

Checking again when the old parties deal was turned down. The further successor is signed by then, and a refusal would leave no way forward.

It can still happen if all four signers' parties are out of reach as they sign, and are then started against the command's advice. To demand an answer would stop the rescue whenever a signer's own party is the lost one.

**Test.** `TestAnEpochIsPassedOverOnlyOnEvidenceThatItsHandoverNeverEnded` and `TestAHandoverCannotEndOnceItsEpochIsPassedOver` in test/e2e.

State: fixed
