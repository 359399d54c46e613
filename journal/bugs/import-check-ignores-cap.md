# An import that passed a cap was accepted by the dry run, and then stopped halfway

**Found by** a model tester.

**How it showed.** With a cap of 1,000 keys, the dry run accepted 1,500. The import stored 812 for good, and ended with `denied`.

**Cause.** An import goes in lots, and the parties judged each alone.

**Fix.** The check of a lot says how many keys the other lots would add. If that is denied, the command lists the group, and checks again without the keys that are already in.

**Cost.** One listing, for an import that is denied or only just fits. Keys that others make between the check and the import can still use up the room.

**Test.** `TestTheCommandFinishesAFailedImportAndJudgesAllOfItAgainstACap` in test/e2e.

State: fixed
