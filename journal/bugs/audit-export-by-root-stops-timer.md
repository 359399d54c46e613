# One `audit export` as root stopped the timer's exports for good

**Found by** a model tester (the audit).

Every later export failed with "permission denied" on root's file.

**Cause.** The file belonged to whoever made it, and the next export could start from no other.

**Fix.** An export belongs to its directory's owner, and a directory that the command makes to the owner of `data_dir`. A newest file that cannot be read is passed over, with a message, for the one before.

**Tests.** `TestAnExportByRootBelongsToThePartysUser`, `TestASeriesGoesOnPastAnExportThatCannotBeRead`.

State: fixed
