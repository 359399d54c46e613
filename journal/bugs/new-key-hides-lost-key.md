# A key from a coordinator with no note hides a lost key

**Found by** the model that fixed [an earlier bug](rollback-of-all-goes-unseen.md).

Every party goes back to an older disk, and loses a key. A coordinator notices, and makes no key. Another, whose note is missing or as old as the disks, makes a key for some other label. The first then stops refusing, and gives the lost key's label a second key.

**Cause.** The note counts runs, and does not say which they were.

**To try.** Note a sum of the runs' IDs beside the count. No fix has been attempted.

**Test.** `TestAKeyFromACoordinatorWithNoNoteMakesUpForNoLostKey` in internal/keys.

State: open
