# After one failed write, the file store said `never_signed`, and later signed the job

**Found by** a model tester.

The last sync of a cancel's commit failed. The next cancel gave `never_signed`, and once the cache was dropped, the job was signed.

**Cause.** Linux keeps such a page in its cache, and marks it clean. A transaction that changed nothing synced nothing.

**Fix.** Every transaction writes, and so replaces and syncs the journal that could undo the one before. By its design, SQLite alone would have the same fault.

**Cost.** A lookup costs as many syncs as a write.

**Test.** `TestEvenAReadWritesTheJournalAgain` in `node/jobs/store`. The tester's script fails a real write. It now waits for the journal's header, where it waited for bbolt's meta page, drops the journal from the cache too, and restarts the gateway around that. A first adaptation lacked the restart, and another model found that it held without the fix.

State: fixed
