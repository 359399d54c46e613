# A migration that failed at its last step left a file of jobs that neither release could use

**Found by** a model tester, with the file mounted by itself.

**Cause.** The old file was marked as retired before the rename, and stayed so when that failed.

**Fix.** Any failure takes the mark back, and a mount point gets a message that says to mount the directory.

**Test.** `TestAFileThatCannotBeReplacedIsLeftAsItWas` in `internal/node/jobs/store`.

State: fixed
