# `REINDEX` deadlocked, `doctor` misjudged standbys, and a listing by key had no children

**Found by** a model tester, on real processes. None had a script.

**Cause.** A transaction read an index before it asked to write to its table, and `REINDEX` takes those locks the other way. `doctor` never looked at standbys. The index by key had the path before the time. A migration granted rights only on the parent table. The manual's `pg_dump -t` omits routines.

**Fix.** A transaction locks every partition first. `doctor` warns of an asynchronous standby, and names a synchronous one that is gone. Keys and children each have an index. Every partition gets the grants. The manual says to dump the database.

**Test.** `TestReindexDeadlocksWithNoGateway`, `TestACheckSaysWhatTheStandbysWouldDoToJobs`, `TestAListingHasEachEndedJobOnceAndInOrder` and `TestAStoreOfRelease080IsMigratedWholeThoughThatIsKilled` in `test/interop`.

**Cost.** A child's job has one more entry in an index. The clients of 0.8.0 refuse a page by key that has a child's job.

State: fixed
