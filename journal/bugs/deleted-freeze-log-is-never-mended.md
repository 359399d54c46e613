# A running party whose `freezes.log` is deleted or replaced never stores a freeze again

**Found by** a model tester.

**Steps.** Freeze a path. Delete `policies/freezes.log` (or all of `policies/`) at a running party; the script does so at four. With RENAME=1, put an identical copy in its place instead, as rsync or a restore of files does.

**Result.** "cannot store its freezes (docs/runbook.md#disk_failing): ... was deleted or replaced", for as long as the party runs. One such party fails everyone's `--safe-to-restart`, and its own `backup export`. By the code its drain fails too, so the manual's restart, which would cure it, is refused. With four, every freeze gets `retry`, and its key signs 20 of 20.

**Cause.** `disk.file` (internal/host/disk) keeps its `writer` descriptor after `named` has found that the name has left it; `follow` drops only the reader. Journal and results go on in a new file, but this log has one name, so each `Append` after `Keeper.reload` fails. The simulator's memdisk has no descriptors.

**Test.** `deleted-freeze-log-is-never-mended.mjs`, for `test/open/run`.

State: open
