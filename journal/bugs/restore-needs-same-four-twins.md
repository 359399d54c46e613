# Once the first cell had been replaced, a restore needed the same four parties in both cells

**Found by** a model tester (backups).

**How it showed.** Cells 1 and 2 lost every disk. One party was restored, and four of each cell were started, with its twin among them, as the manual says. Listing and finding by label got `retry` until more were started.

**Cause.** A party took a peer's word of a restore only once it had copied from its own twin in the second cell.

**Fix.** If its own twin is away, it is enough that the restored peer has copied from its twin. An old backup or a lie can then shorten a listing while every other disk in reach is empty, as it always could in the original cell. It gives no label a second key, since making one still takes four parties with their twins.

**Test.** `TestARestoreNeedsNoTwinButTheRestoredPartys` in `internal/keys`.

State: fixed
