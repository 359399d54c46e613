# The printed cure for a damaged file of freezes deleted the mended file

**Found by** a model tester, on real processes. Verify said "export again, and then delete that file". Export wrote the same file again, and the operator deleted the only copy. The restore then left no `keys/restore-unfinished`.

**Cause.** Such a file is named by its contents. And the commands added the problems with freezes only after `Restore` had judged the backup whole.

**Fix.** Export forgets the problem of a file that it has rewritten, and itself removes a damaged one once the others have all the freezes that the index has counted. Nobody is told to delete anything. `Verify` and `Restore` judge the freezes with the keys.

**Cost.** None.

**Test.** `TestAnExportMendsOrRemovesADamagedFileOfFreezes` in `internal/keys/backup`.

State: fixed
