# After a rollback of all seven parties, labels got second keys in silence

**Found by** a model's review of what each check has evidence for.

**How it showed.** Every disk is put back to an earlier copy while no coordinator runs. The cluster started without an alarm, called the newer keys unknown, and gave their labels other keys. A coordinator that ran throughout raised an alarm, but it too made those keys.

**Cause.** Every party starts on the bytes that a power cut at the time of the copy would have left, so none can tell. This was taken to have no fix. But coordinators need not share the parties' hosts, and they kept what they had seen only in RAM. They also forgot it once all seven parties agreed, and never checked it before making a key.

**Fix.** A coordinator notes in a file the most confirmed runs and freezes that each party has had, and syncs that before it returns a key. While four parties have fewer runs than four had in any cell of the epoch, it makes no key, lists none and calls none unknown. It raises `rolled_back` for lost keys and freezes. A restore of the latest backup ends that, and so does deleting the note.

A first form also stopped all making of keys while a run that a lost cell had confirmed was still unconfirmed in the next. Such a run keeps its labels, so it now counts. The job store was the other place for the note, but not every coordinator has one.

**Cost.** A coordinator needs a writable disk to return new keys, and each such call waits for one small file to be synced. That was not measured. Giving keys up takes a restart of each coordinator.

**What is left.** The loss itself cannot be prevented. A coordinator that was rolled back too, or has never run since before the key, knows nothing. Later fixes cover [runs that make up the count](new-key-hides-lost-key.md), [lost freezes](lost-freeze-only-raises-alarm.md) and [an export to a new directory](new-backup-passes-after-loss.md).

**Test.** `TestARestartedCoordinatorNoticesThatEveryPartyHasLostAKey` and `TestARestartedCoordinatorNoticesThatEveryPartyHasLostAFreeze` in test/e2e, and `TestNoKeyIsMadeOverOneThatEveryPartyHasLost` in internal/keys. That replaces a test which demanded the wrong answers. Tests and scripts that need a label clash now delete the note first.

State: fixed
