# A cell that came back on its old disks took the traffic before it had the keys

**Found by** a model tester, on real processes.

**How it showed.** A cell was removed, 400,000 keys were made, and it was listed again. Its coordinator gave out its stamps with under half of them copied, and refused the newest key for nine seconds.

**Cause.** Only a party with no keys at all waits for its twins before it signs.

**Fix.** A coordinator [ranks a cell last while it lacks keys](cut-off-third-cell-never-signs-new-key.md). The parties still sign with what they have, so any four suffice if the other cells fail.

**Cost.** As on that page.

**Test.** `TestACellIsBehindOnlyWhileItIsSlowToCopyKeys` and `TestACellThatLacksKeysRanksLast` in `internal/coordinator/router`.

State: fixed
