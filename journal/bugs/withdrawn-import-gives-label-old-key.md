# `keys create` brought in an import that all seven operators had withdrawn

**Found by** a model tester, on real processes.

**How it showed.** An import failed, because one party's disk was full, and every operator withdrew it. `keys create` for one of its labels then returned the old holders' key, with which they can sign past every policy.

**Cause.** The failed run left locks. Any Deal for one of their labels handed the lock back to be finished, and only a Deal's own request was checked against the policy. A handover, and a party that waited for locks, finished them as blindly.

**Fix.** Only an import that has all of a lock's keys, under the same labels, is handed that lock. Any other call is `denied`, with the label. An import's transcript now has the start of the import's ID as its serial, so a party can ask its policy again after any restart. It does so before it signs "stored", takes a certificate from a coordinator, or offers the run to a handover. A lock from 0.6.0 has a random serial, and counts as withdrawn until its import is repeated.

**Cost.** Parties of 0.6.0 and later ones cannot import together. [A later fix](withdrawn-import-keeps-its-labels.md) frees the labels, and stops a run that has its certificate.

**Test.** `TestOnlyARepeatOfAFailedImportFinishesIt`, `TestNoCoordinatorCanFinishAWithdrawnImport` and `TestAHandoverFinishesAnImportUnlessItIsWithdrawn` in `internal/keys`.

State: fixed
