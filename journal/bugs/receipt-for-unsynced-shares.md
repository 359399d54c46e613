# A repeated `keys export receive` signed a receipt for shares that were not on disk

**Found by** a model tester. The first run failed as it synced the directory. The second signed the receipt, and a power cut then took the shares.

**Cause.** The repeat took a file with the right contents for a file that was synced.

**Fix.** It syncs the file and its directory first. A search for other repeats that accept an existing file found two, the backup's directories and the Go example's jobs, and both sync what they find.

**Cost.** None.

**Test.** `TestARepeatedReceiveFinishesTheFileBeforeItsReceipt` in `internal/keys/export`, and `TestFinishSyncsTheFileAndItsName` in `internal/base/textfile`.

State: fixed
