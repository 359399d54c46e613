# A key from a coordinator with no note hides a lost key

**Found by** the model that fixed [an earlier bug](rollback-of-all-goes-unseen.md).

Every party goes back to an older disk, and loses a key. A coordinator notices, and makes no key. Another, whose note is missing or as old as the disks, makes a key for some other label. The first then stops refusing, and gives the lost key's label a second key.

**Cause.** The note counts runs, and does not say which they were.

**Fix.** The note also has each party's last confirmed run, by its ID. An older disk or backup lacks that run, whatever is made since. A party that links up must show that it has the last run of each of its operator's cells, and until then it counts as having lost keys, and its entry stays. A courier asks the same. Inherited runs are left out, since a repeated handover gives them other IDs.

A sum of the IDs was the first idea. It can be compared only at an equal count, so a second new key would defeat it.

**Cost.** 32 bytes in each heartbeat to a coordinator, and one lookup for each link. For that one trip, a call that would have said `unknown_key` may get `retry`. The check rests on the order of a party's runs: a backup that has the last run of four parties, and lacks one that was made beside it, is still caught by the count alone.

**Test.** `TestAKeyFromACoordinatorWithNoNoteMakesUpForNoLostKey` and `TestANewKeyMakesUpForNoLostKeyInAHandover` in internal/keys, and `TestACoordinatorWithNoNoteHidesNoLossFromAnother` in test/e2e.

State: fixed
