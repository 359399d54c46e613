# A party went on syncing into a journal file that had been deleted or replaced

**Found by** a model tester (storage).

No alarm came in 30 s, and 145 claims that the party had called synced were gone after a restart.

**Cause.** The writer and the check for damage both used descriptors that still led to the unlinked file.

**Fix.** After each sync the disk compares the descriptor with the name, and fails the write if they differ. The journal and the results then raise `storage_damaged`, and write those records to a new file. A read from a file's beginning follows the name, and the anchors are checked every five seconds.

**Cost.** Two `stat` calls for each sync.

**Test.** `TestAFileThatIsTakenAwayIsNeitherSyncedNorRead`.

State: fixed
