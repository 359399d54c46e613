# After a succession, `audit verify` called every sound old export bad

**Found by** a model that [followed the manual](../runs/custodian-walk.md). `audit find` needs the exports of every epoch. Given that same folder, `verify` raised `bad-export` for 14 files with the new manifest, and for 7 with the old one. The manual's advice was to get them again.

**Cause.** Only `find` looked for an export's epoch in the manifest's chain. It did so by the ID in the export's header, and took the cell on trust. So a retired party's secret could sign an empty export for a cell of the successor, and `find` took that as the new party's.

| Option | Verdict |
|---|---|
| Say in the manual that each epoch is verified with its own manifest | The auditor must sort the files, and a slip still reads as an accusation |
| **Choose the epoch by the export's cell, in every reader** | Cells' numbers are unique along the chain, and `verify` already keeps cells apart, removed ones too |

**Fix.** The second. A party that continues its own series still refuses an earlier epoch's export. `verify` expects an old epoch's parties only if one of them gave an export.

**Test.** `TestEachExportIsCheckedByTheEpochOfItsCell` in `internal/ops/audit`, which failed in four places before.

State: fixed
