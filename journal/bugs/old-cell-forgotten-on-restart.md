# A coordinator's restart lost an old cell that was added after the successor's draft

**Found by** a model tester (backups, cells and successions).

**How it showed.** Twenty IDs were signed in the added cell. After the handover and a planned restart, all got `outcome_unknown`.

**Cause.** The successor's file took the place of the coordinator's only copy of the later revision.

**Fix.** That of [the removed coordinator](removed-coordinator-returns-in-successor.md): a successor whose old cells are out of date is refused until it is revised.

**Test.** `TestASuccessorMustUpholdWhatTheOldEpochHasChanged` in internal/trust/manifest, and `TestASuccessorUndoesNoChangeToTheOldEpoch` in test/e2e.

State: fixed
