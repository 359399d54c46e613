# `backup export` said "that is all" without a key, if its party had just been cut off or paused

**Found by** a model tester (backups, cells and successions).

**How it showed.** A party of the second cell was cut off, a key was made without it, and its operator exported at once. Five of six exports exited with 0 and lacked the key.

**Cause.** The party called itself in step by the last catalogs of links that it did not yet know to be dead.

**Fix.** Export and verify now have the party ask afresh. It is in step only once three peers and its twins in the two lowest cells have echoed that question, and it has all that they list.

**Test.** `TestAPartyThatWasJustCutOffIsNotInStepForABackup` in `internal/keys`.

State: fixed
