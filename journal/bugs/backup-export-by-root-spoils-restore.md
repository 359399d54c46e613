# One export as root left a backup whose restore was not whole

**Found by** a model tester (keys, cells and backups).

**How it showed.** Root once exported to the party's directory. Its copy of the index stayed unreadable to the party's user. Later exports exited with 0, while verify and restore exited with 1.

**Cause.** Files took the directory's group, but not its owner. Export passed over a copy that it could not open, though verify and restore fail on one.

**Fix.** Root gives what it writes to the directory's owner. An export that cannot open a copy names it, says what to do, and exits with 1.

**Test.** `TestAnExportByRootLeavesEveryFileToTheDirectorysOwner` and `TestAnExportNamesACopyOfTheIndexThatItCannotRead` in `internal/keys/backup`. Both fail without the fix.

State: fixed
