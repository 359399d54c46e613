# A removed cell would not start on the latest manifest

**Found by** a model tester (backups, cells and successions).

**How it showed.** The manual's cure for a cell that was removed too soon ended in "lists no cell 0" at all seven parties. Signing stayed down.

**Cause.** A party took its own and its peers' addresses from the host's file alone.

**Fix.** It stores the last revision that listed its cell, and starts from that. An empty data directory is still refused, with advice to give an earlier manifest. Making keys again also [takes a restore](removed-cell-refills-with-stale-keys.md).

**Test.** `TestARemovedCellStartsOnTheLatestManifest` in test/e2e.

State: fixed
