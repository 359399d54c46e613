# An empty first cell whose second cell was removed gave confirmed labels new keys

**Found by** a model tester (backups and cells).

Only the second cell's presence had held it back. A party is [whole only on evidence](../empty-disks.md), which an empty disk is not.

Test: `TestAnEmptyCellIsNotWholeOnceTheOtherIsRemoved` in `internal/keys`.

State: fixed
