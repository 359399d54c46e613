# A restore did nothing for a party whose host had an old manifest

**Found by** a model, by reading.

**How it showed.** Cells 0 and 1 were removed, and cell 2 lost every disk. A host's manifest was from when that cell was the third, and its party had the later revisions in its data directory. The restore exited with 0, and `keys create` went on asking for a restore.

**Cause.** The restore read only the host's file, by which the cell did not need every key, so it recorded no word that the party had them.

**Fix.** The backup commands take the latest revision that the host or the data directory has, as a start does. If both are out of date, the restore must be repeated once the party has heard of the revision.

**Test.** `TestARestoreGoesByTheRevisionThatItsPartyHas` in test/e2e, which fails without the fix.

State: fixed
