# A party that could not write its results signed on, and said that all was well

**Found by** a model tester (storage).

With `results/` on a volume that was read-only or out of inodes, all seven parties were ready, every drain passed, and 500 of 500 signatures were lost.

**Cause.** The store only logged a failed write, sync, listing or deletion, and `Flush` had no way to report one. The journal's `Flush` hid its error too.

**Fix.** `Store.Err` holds a failure until it has cleared. The party then raises `disk_failing`, signs nothing, and fails `party drain`. A small file is written at each start, and each second of a failure, so that the fault shows and clears without any traffic. Details whose sync failed are read back and written anew, because Linux marks their pages clean and a second sync would write nothing. Every part of the party uses one disk that notes its failures, so a failure with keys, policies or the reserve raises the alarm too. Failed deletions are repeated. A volume with under 64 free inodes counts as full.

**Cost.** Four parties with such a disk stop the cell, where they used to sign and forget.

**Tests.** `TestADiskThatTakesNoWritesIsReportedUntilItDoes`, `TestWhatAFailedSyncLeftIsWrittenAgain`, `TestAFailedDeletionIsTriedAgain` (results); `TestResultsThatCannotBeStoredStandThePartyAside`, `TestAFailureOfAnyFileRaisesAnAlarm`, `TestAVolumeWithoutInodesIsFull` (space); `TestAPartyWhoseDiskFailsDoesNotDrain` (simulator).

State: fixed
