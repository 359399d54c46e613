# After a crash just past a compaction, an offline export called a whole log of freezes damaged

**Found by** a model tester.

**Steps.** Repeat a large freeze until the log shrinks. Kill the party at once, and run `backup export --offline`.

**Result.** It exited with 1: "freezes.log is damaged or cut short".

**Cause.** For up to a second, `freezes.cursors` still counted the records of the longer log.

**Fix.** Before the log is replaced, the cursors are saved with the ends of both logs, and either passes.

**Cost.** One small synced write for each compaction.

**Test.** `TestALogIsIntactOnEitherSideOfACompaction` in `internal/party/freezes`.

State: fixed
