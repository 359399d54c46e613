# A coordinator's restart sent new IDs back to the old epoch, and the retirement lost their signatures

**Found by** a model tester (the operator's tools).

**How it showed.** After every `succession check` had passed, 7 restarts of 10 gave out stamps of the old epoch. Ten IDs were signed with one, and the retirement made all ten `outcome_unknown`.

**Cause.** A coordinator began with the oldest living epoch, and moved once the successor was ready. It had no memory of having moved before.

**Fix.** One that starts on a successor's manifest gives only that epoch's stamps. The cost falls on an owner who installs the manifest before the handover, against the guide, and then restarts: new IDs get `retry` until the handover ends, or the old manifest is put back and the coordinator restarted.

**Test.** `TestACoordinatorThatStartsOnASuccessorGivesNoOldStamp` in internal/coordinator/router.

State: fixed
