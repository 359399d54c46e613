# With two cells that were both added later, one restored party is not enough

**Found by** a model tester (backups and cells).

Such a cell's party is whole only by four whole peers or a whole twin, since any one operator may lack a key. A peer's restore is not yet taken as that word.

Test, expected to fail: `TestOneRestoredPartyRefillsTwoCellsThatWereAddedLater` in `internal/keys`.

State: open
