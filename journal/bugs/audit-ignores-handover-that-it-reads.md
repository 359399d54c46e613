# `audit find` said "not signed" after a handover that its exports recorded

**Found by** a model tester, on real processes.

The auditor had only the old epoch's manifest and exports.

**Cause.** Only the manifest said which cells were due.

**Fix.** A handover before `--until`, to an epoch that the manifest lacks, counts as a hole.

**Cost.** None.

**Test.** `TestASearchFailsAfterAHandoverThatTheManifestLacks` in `internal/ops/audit`.

State: fixed
