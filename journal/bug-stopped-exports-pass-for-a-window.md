# A party that had stopped exporting passed `audit verify --strict` with status 3

**Found by** a model tester (the audit, by reading).

Its missing records showed only as `unseen-claim`, which any window of a busy cluster has.

**Fix.** If a co-signer recorded such a claim over an hour before its own last export, the report has `stale-export`, and `--strict` exits with 1. Both times come from the co-signer's clock, and the note accuses nobody.

**Test.** `TestAPartyThatStoppedExportingLeavesNoWholeWindow`.

State: fixed
