# After restarts, a later cell's own stranded key stops its listings

**Found by** a model tester (keys and cells).

**How it shows.** Cell 0 was removed, so cell 1 makes keys. Cell 2 dies during a create, and is removed. One party of cell 1 is down, and four others are restarted. Every listing then gets `retry` until the seventh is up, though no client knows the key. Nothing is lost, and no answer is wrong.

**Cause.** A party [withholds listings](listing-omits-key-after-failover.md) beside an unconfirmed run that another cell may have made. It knows since when its cell has made keys only in memory, so after a restart it takes its own run for another cell's.

**Fix.** That revision is now on disk, in the log of [ballots](../label-ballots.md). And once the dead cell is removed, four parties confirm such a key, since no other cell can have made a rival.

**Test.** `TestAKeyThatALaterCellStrandedItselfStopsNoListing` in `internal/keys`.

State: fixed
