# An interrupted `keys export receive` left shares in a hidden file

**Found by** a model tester, who ended the command with SIGHUP and ran it again. A file whose name began with a dot kept up to 2,100 of 5,000 shares in the clear.

**Cause.** Every secret was written under a hidden name that only a deferred call removed.

**Fix.** A secret is written as `NAME.unfinished-N`, which `ls` and `shred *` see. The next writer of that name removes any such file. `O_TMPFILE` would leave nothing at all, but a FAT stick, to which secrets may be written, lacks it.

**Cost.** None. The copy is deleted and not overwritten, so shred it before the repeat if the disk is not encrypted.

**Test.** `TestAKilledWriterLeavesNoHiddenSecret` in `internal/base/textfile`.

State: fixed
