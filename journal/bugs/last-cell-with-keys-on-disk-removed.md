# `manifest sign` lets the only cell that has the keys on disk be removed

**Found by** a model tester.

**Steps.** One cell with 100 keys. Add cell 1, whose `keys/` volumes are read-only. Wait, as the manual says, until `status` shows 100 keys in every cell. Remove cell 0, online, and stop it. Stop cell 1, mend the mounts, and start it.

**Result.** All four signatures were given. After the restart the only cell has 0 keys at every party. (`disk_failing` was raised meanwhile, but the guard does not look at it.)

**Cause.** `hasKeys` (internal/ops/cli/admin/cells.go) counts parties that are not `Blank`. `Holder.Blank` (keys/holder.go) uses `Whole`, which reads the `wholeAt` that `SetWhole` set in RAM. Only `recordedWholeAt` waits for the disk (keys/store/confirmed.go).

**Test.** `last-cell-with-keys-on-disk-removed.mjs`, for `test/open/run`.

State: open
