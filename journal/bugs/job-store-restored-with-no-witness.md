# A job store that is restored where no note shows it can sign its latest jobs again

**Found by** a model, while fixing [the restores that a gateway can see](restored-job-store-signs-again.md).

**Cause.** Only a gateway's note shows that the store has gone back, and the notes may go back with it.

**Fixed, for restores that make new files,** as `tar`, `rsync` and a copy to a new volume do. No program can set a file's birth time, so a note and a file of jobs each record their own. A file of jobs with another takes no job until its owner accepts the loss, whatever the notes say. A note with another can still show a loss, but no longer vouches for a PostgreSQL that has started anew.

A file's change time would also show a copy over the old file. It lost, since a `chown`, as Kubernetes makes at a mount, would stop jobs.

**Cost.** Moving a file of jobs to another file system takes `jobs accept-loss`. So does moving every note while PostgreSQL restarts. The older case of a failed sync, which copies its file to a volume of its own, now runs that first.

**What is left.** In these cases no note shows the loss in time:

| Case | Why it is open |
|---|---|
| Store and notes come back from a snapshot of their volumes, or are written over in place, or the file system keeps no birth times | After a snapshot, store and gateways are bit for bit what a power cut would have left, and must go on. The parties cannot tell them: they learn no job's name, and once the retention is over, they answer every question alike in both histories. So there is no fix without a witness that is not restored. |
| Only gateways that have noted nothing since the copy reach PostgreSQL in the first two seconds | The store cannot tell an absent gateway from a dead one. Waiting for all would let one dead gateway stop every job after any restart, and would still miss one that was added since the copy. |
| Such a gateway, or one with no note, is the first to reach a file's snapshot, or a dump or file of 0.6.0's | No server has started, so nothing says to wait. A running gateway with a later note stops it within a second. |
| The store is `sqlstore`'s | A worker has no disk of its own that the library knows of. It notices only promotions, later dumps and recoveries at a new address. |

**Test.** In `test/interop`: `TestAFileFromABackupTakesNoLostJobWhateverTheNotes` and `TestANoteFromABackupVouchesForNoServer`. `TestAStoreThatIsRestoredWithEveryNoteTakesNoLostJob` shows the first row, and is expected to fail.

State: open
