# A power cut could bring back the mark of a restore

**Found by** a model, by reading.

**How it showed.** On a test disk that undoes removals which were not synced, `keys/restored` came back, both after it had served and after a failed restore had withdrawn it. Twins in other cells take that mark for word that the party has every key. No real power cut was tried.

**Cause.** The mark was removed without a sync of its directory.

**Fix.** The disk has a durable removal, `Erase`, and every mark in the data directory goes by it.

**Test.** `TestNoPowerCutBringsBackTheMarkOfARestore` in `internal/keys`. Both its cases fail without the fix.

State: fixed
