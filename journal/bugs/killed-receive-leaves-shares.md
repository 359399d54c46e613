# A killed `keys export receive` left shares in the clear

**Found by** a model's reading of [an earlier fix](stopped-receive-leaves-hidden-shares.md).

That fix only made the unfinished file visible.

**Cause.** The shares were written under a name.

**Fix.** They go to a file without one (`O_TMPFILE`), which is linked once it is whole. FAT and NFS have no such files, and there the visible name remains.

**Cost.** None.

**Test.** `TestAKilledWriterLeavesNoSecret` in `internal/base/textfile`.

State: fixed
