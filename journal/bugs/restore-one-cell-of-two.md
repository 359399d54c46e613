# With two cells, a cell that was restored alone found no label

**Found by** a model tester (backups and cells).

The six parties that copied the keys waited for their twins. A party that is whole only by a peer's word confirms what that peer has.

Test: `TestOneRestoredPartyServesWithTheSecondCellDown` in `internal/keys`.

State: fixed
