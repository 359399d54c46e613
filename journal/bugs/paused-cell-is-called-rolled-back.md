# A cell that had been paused was said to have lost keys

**Found by** the gate's deck of cells, before the change landed.

A third cell was paused for five seconds while keys were made. A coordinator then raised `rolled_back` for five of its parties. The fix for [new keys that hide lost ones](new-key-hides-lost-key.md) caused it.

**Cause.** A party that links up again must show the newest runs, but its count was compared with that of when it was first heard. So it seemed to have as many runs as it should, and to lack one.

**Fix.** The count is taken when the runs are demanded.

**Cost.** None.

**Test.** `TestAPartyThatLinksUpAgainIsOnlyBehind` in `internal/coordinator/desk`.

State: fixed
