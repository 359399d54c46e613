# A party that had stopped exporting passed `audit verify --strict` with status 3

**Found by** a model tester (the audit).

Three windows in a row passed, with up to 463 of its claims in no export. They showed only as `unseen-claim`, which any window of a busy cluster has.

**Fix.** If a co-signer has such a claim in the export that begins its window, or recorded it over an hour before its last export, the report has `stale-export`, and `--strict` exits with 1. The note accuses nobody. Failing for every claim outside a co-signer's last export would catch it a window sooner, but would also fail whenever one export was on its way.

**Tests.** `TestAWindowWithNothingNewFromAPartyThatSignedBeforeItIsNotWhole`, `TestAPartyThatStoppedExportingLeavesNoWholeWindow`.

State: fixed
