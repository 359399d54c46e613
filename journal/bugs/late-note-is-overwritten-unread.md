# A gateway that started before its note's volume never read the note

**Found by** a model tester, which was trying to break [the gateways' notes](restored-job-store-signs-again.md).

With a restored file, it signed lost jobs again. With a PostgreSQL that had restarted, it signed none.

**Cause.** It took an absent note for none, once and for all.

**Fix.** It refuses jobs while the directory is missing, and reads the file before each write. Another note's arrival fails that transaction, and the next is compared with it. The note of another store is set aside, and used again if the gateway returns there.

**Cost.** A small read in each transaction. A writable directory on which the volume is not yet mounted still looks like a new gateway, until it is.

**Test.** `TestANoteCountsThoughItComesLateOrAnotherStoreWasUsed` in `test/interop`.

State: fixed
