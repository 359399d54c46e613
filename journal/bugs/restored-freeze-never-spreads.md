# Parties on old disks could skip a restored party's freezes for good

**Found by** a model tester.

**How it showed.** One party was restored from the latest backup, and the others from earlier snapshots. Twenty seconds later, up to a quarter of the frozen keys still signed.

**Cause.** A place in a peer's log was an offset and the hash of one record. A restore writes the records in another order, so a saved place could still match, with newer records before it.

**Fix.** A place hashes all the records up to it. The log's format is unchanged. A random identity for each log was turned down, since a log that is rolled back and filled again keeps its identity.

**Two leads beside it,** both from reading:

- A party acknowledged records that it had only read at its start, which its last process may never have synced. It now syncs the log first.
- An old party remembered for good that a successor's party had the freezes, so a handover that was repeated after the new disks were wiped could end without them. That word now lasts only while the courier is linked to both. This was not shown on processes.

**Cost.** Each party reads its peers' logs once more after the upgrade. Giving a page reads up to 32 KiB more.

**Test.** `TestALogThatIsWrittenAgainInAnotherOrderIsReadAgain`, `TestAFreezeThatWasReadAtTheStartIsSyncedBeforeItIsAcknowledged` and `TestAnOldPartyLetsNoFreezeFallBetweenTwoEpochs` in `internal/party/freezes`, and `TestACourierTakesBackTheSumOfANewPartyThatHasGone` in `internal/keys/handover`.

State: fixed
