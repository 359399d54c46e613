# `--unfinished` was accepted after the handover had ended

**Found by** a model tester (backups, cells and successions).

**How it showed.** The operators stopped the new parties, as the page said, and drafted a further successor. All 11 signatures passed. A key that the skipped epoch had made became unknown, and its label got a second key.

**Cause.** The guard took "no party shows a certificate" for proof that there was none, and stopped parties show nothing.

**Fix.** Each party's signed answer to a challenge says whether it has seen a successor, and whether it still awaits a handover's end. An operator of the skipped epoch signs only if four old parties say that the handover never began, or four of its own say that it has not ended, and none says otherwise. Four such operators must sign, so the guard cannot be passed by. `--offline` does not lift it. The cost is that after a handover that began, the skipped epoch's parties must run until its operators have signed. See [whose word a guard has](../whose-word.md).

**Test.** `TestAnEpochIsPassedOverOnlyOnEvidenceThatItsHandoverNeverEnded` in test/e2e.

State: fixed
