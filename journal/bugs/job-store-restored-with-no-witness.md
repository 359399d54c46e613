# A job store that was restored where no note showed it signed its latest jobs again

**Found by** a model, while fixing [the restores that a gateway can see](restored-job-store-signs-again.md).

**Cause.** Only a gateway's note showed that the store had gone back, and the notes could go back with it. After a snapshot of both, store and gateways are bit for bit what a power cut would have left.

**A fix that covered only part.** A note and a file of jobs each recorded their own birth time, which `tar`, `rsync` and a copy to a new volume change. That missed snapshots, files that were written over in place, and a gateway that had noted nothing since the copy. It also stopped a file that had merely been moved.

**Fix.** [The parties witness the store](../job-witness.md), and the notes and birth times are gone. That entry has the limits. `sqlstore` has no witness, and the manual says so.

**Test.** In `test/interop`: `TestNoJobHasTwoOutcomesWhateverHappensToItsDatabase` puts back the store and the gateways' files under load, while all seven parties are killed. `TestAStoreThatIsRestoredWithItsGatewaysTakesNoLostJob` replaces `TestAStoreThatIsRestoredWithEveryNoteTakesNoLostJob`, which was expected to fail.

State: fixed
