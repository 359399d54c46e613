# With two cells that were both added later, one restored party was not enough

**Found by** a model tester (backups and cells).

**How it showed.** After every disk was lost, one party was restored, as the manual said. Its peers copied the keys, and would neither list nor make any.

**Cause.** A party of such a cell was whole only by four whole peers or a whole twin, since any one operator may lack a key. A restore says more, that no key is missing, but only twins took that word.

**Fix.** In the lowest cell a peer takes it too, and the restored party offers it until all six are whole. A party there that is whole by a restored twin passes the word on. One lying peer could say the same, so a party believes it only once it has also copied from its own twin in the second cell. A lie then matters only if both cells have lost keys. [That twin may now be away](restore-needs-same-four-twins.md).

**Test.** `TestOneRestoredPartyRefillsTwoCellsThatWereAddedLater` and `TestAPeersRestoreIsNoWordForACellWhoseTwinsAreAway` in `internal/keys`. The seeded histories now restore one party, where they restored four.

State: fixed
