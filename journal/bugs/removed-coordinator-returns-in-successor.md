# A coordinator that was removed during a succession came back, and signed

**Found by** a model tester (backups, cells and successions).

**How it showed.** A gateway was removed from the old epoch between steps 4 and 5. The successor still listed it, and it got 10 of 10 requests signed.

**Cause.** A successor holds the old epoch as it was at the draft, and only steps 3 and 4 compared that with the present.

**Fix.** `Manifest.Upholds` says whether a successor undoes a change. Old parties, `succession run`, a coordinator's reload and `succession check` all apply it, and name the cure, `manifest revise --predecessor`. That command failed when it was given a URL, and did not drop the removed card; both are mended. New parties take no key until they have the courier's revision. Once the handover has begun, `manifest sign` sends a removal to the successor, and the old parties honour what the successor removes. Before, a coordinator that only the successor removed went on signing in the old epoch.

**Test.** `TestNothingIsHandedToASuccessorThatUndoesARemoval` in internal/keys, and `TestASuccessorUndoesNoChangeToTheOldEpoch` and `TestOldPartiesShutOutACoordinatorThatTheSuccessorRemoves` in test/e2e.

State: fixed
