# An empty second cell of a cluster's first revision gave confirmed labels new keys

**Found by** a model tester (backups and cells).

Both cells of a first revision passed for whole with nothing copied. A party is [whole only on evidence](../empty-disks.md), which an empty disk is not.

Test: `TestAnEmptyCellIsNotWholeOnceTheOtherIsRemoved` in `internal/keys`.

State: fixed
