# Across a cut, IDs that a relisted cell had just signed got `outcome_unknown`

**Found by** a model tester.

**How it showed.** A removed cell was listed again, and started on its old disks, while the other cell and a coordinator were cut off and lacked that revision. Twenty IDs that it signed got `outcome_unknown` at that coordinator.

**Cause.** Four parties' word that a cell is unlisted was final, since a new cell needs its keys from them. A cell with old disks needs none. With three cells, they could also come from a cell that was not asked.

**Fix.** A relisted cell [waits for its twins](relisted-cell-signs-with-frozen-key.md), which vouch only once they have synced the revision. So four of them know before a lane signs. The coordinator now asks every listed cell.

**Cost.** A standby cell cannot be brought back while every other is out of reach, short of the runbook's steps for cells that are lost. A removed cell's IDs get `retry` while any listed cell is down.

A brand-new cell that is filled by `backup restore` [waits too](restored-new-cell-ids-called-unknown.md).

**Test.** `TestACellThatIsListedAgainWaitsForOneThatStayed` and `TestAnIDOfAnUnlistedCellIsGivenUpOnlyOnEveryListedCellsWord` in `test/e2e`. The tester's script demanded that the cell sign during the cut. Its adapted copy lets it refuse, and then demands that it sign once the cut heals.

State: fixed
