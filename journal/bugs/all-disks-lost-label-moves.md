# After all seven parties started on empty directories, a label got a second key

**Found by** a model tester (backups and cells).

Seven volumes that failed to mount were enough, since a first cell was whole from the start. A party is [whole only on evidence](../empty-disks.md), which an empty disk is not. The cost is one more file to move at set-up.

Test: `TestEmptyDisksAreNoNewCluster` in `internal/keys`.

State: fixed
