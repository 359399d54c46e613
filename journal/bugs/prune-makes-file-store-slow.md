# Pruning a large file store made jobs late, and they stayed slow

**Found by** a model tester.

While three million jobs were pruned, the median job rose from 12 to 650 ms. It was still 262 ms afterwards.

**Cause.** Each transaction read, sorted and wrote bbolt's whole list of free pages.

**Fix.** The file is [now SQLite's](../job-file.md), which touches only the head of that list. A prune also rests between its transactions. The same case gives 9 ms before, 20 to 22 during, and 10 after.

**Cost.** The file still does not shrink, though new jobs reuse its room.

**Test.** `TestAJobWritesNoMoreAfterPruning` in `node/jobs/store`.

State: fixed
