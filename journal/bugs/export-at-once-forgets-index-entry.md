# Two exports at once left an index that lacked the newest key

**Found by** a model tester (backups, cells and successions).

**How it showed.** A slow export ended after a faster one had added a key. When that key's file went missing, `verify --offline` and `restore` both passed.

**Cause.** An export read the index at its start, and replaced it at its end. With standings in the index, that could also have forgotten that a key was confirmed.

**Fix.** Each export first writes a copy of its index under a random name, and removes only the copies that it has read. Readers add them all up. Reading again just before the write would have left a window, and a lock does not work on every share. The cost is one more small file.

**Test.** `TestASlowExportMakesTheIndexForgetNothing` in internal/keys/backup.

State: fixed
