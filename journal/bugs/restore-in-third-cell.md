# After a restore to a party of a third cell, labels got second keys

**Found by** a model tester (backups and cells).

The first two cells were empty, passed for whole, and did not wait for the third. A party is [whole only on evidence](../empty-disks.md), which an empty disk is not. They wait, and copy from the restored party.

Test: `TestOneRestoredPartyOfAnyCellRefillsThemAll` in `internal/keys`.

State: fixed
