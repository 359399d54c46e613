# One revision that listed two lower cells stopped all making and listing of keys

**Found by** a model tester (keys, cells and backups).

**How it showed.** Only cell 2 was left, and one revision listed cells 0 and 1 again. All 21 parties had every key, and creating and listing got `retry` until a restore.

**Cause.** Only the two lowest cells pass on the word that they have every key. The check of a revision demanded that one of them stay listed, but not that it stay among the two lowest.

**Fix.** `manifest revise` and `manifest sign` refuse such a revision, and say to add one cell at a time.

**Test.** `TestARevisionListsOnlyOneNewCellBelowTheOthers` in `internal/trust/manifest`, which fails without the fix.

State: fixed
