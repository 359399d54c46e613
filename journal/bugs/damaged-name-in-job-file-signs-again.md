# One flipped bit in a name made the file store forget other jobs

**Found by** a model tester.

A name was damaged where an inner page repeats it. After some new jobs, 2 of 50 finished ones got a second signature.

**Cause.** bbolt checks no page. A commit was misled by the name, and left an entry that pointed at a freed page.

**Fix.** The file is [now SQLite's](../job-file.md), with a checksum on each page. Each entry also names the next, so a name is absent only if a sound entry says so.

**Cost.** A new format, to which 0.6.0's files migrate, and five syncs for a transaction in place of two.

**Test.** `TestAFlippedBitHidesAndChangesNoJob`, `TestACommitThatWasCutShortAndLostItsJournalHidesNoJob` and `TestADamagedFileOfVersion1IsNotMigratedInPart` in `node/jobs/store`. The tester's script read bbolt's layout. It now flips the same names in SQLite's inner page, and restarts the gateway for each copy, since one that sees its store go back refuses everything.

State: fixed
