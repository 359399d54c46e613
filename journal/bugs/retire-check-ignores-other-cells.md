# `succession check` allowed the retirement while the old epoch's second cell was signing

**Found by** a model tester (backups, cells and successions).

**How it showed.** All seven checks passed within a second of a signature in cell 1. After the retirement, 94 of 94 recent IDs got `outcome_unknown`, and no export had that cell's journal.

**Cause.** The check looked at one data directory, and said nothing of the other cells in the manifest.

**Fix.** Every other cell of both epochs is an item of the check. The operator runs the check on each other host with `--out`, and gives those files to the last run with `--twin`. They last an hour. The list of cells is the one that the party has in force, which may be later than its host's file. A cluster of one cell sees no change.

**Test.** `TestTheRetirementCheckNeedsEveryCell` in test/e2e.

State: fixed
