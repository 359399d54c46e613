# An export on the party's own device counted as a safe copy

**Found by** a model's reading of the supplied timers.

They write beside the data directory unless storage is mounted there. The party then deleted what they had exported, and no alert fired, though one lost disk would take it all.

**Cause.** Nothing looked at where an export lay.

**Fix.** An audit export on the journal's device leaves its mark in `journal/exported-here`. A later export of that series that finds the file gone passes the mark on to the party. At first any series waited for it, and a model tester stopped signing with one export that was kept. So the units' recipe, which moves all but the newest file away, still works, ten minutes later. A backup on the keys' device leaves no mark, and whoever copies it away touches the mark. Failing the command would have been simpler, but systemd runs no `ExecStartPost` after a failure.

**Cost.** Two file systems on one disk still pass for two devices, and a file that is deleted looks like one that was moved.

**Test.** `TestAnExportBesideTheJournalCountsOnlyOnceItHasLeft` in `internal/ops/audit`, and `TestPrometheusScrapesAndAlerts` in `test/e2e`.

State: fixed
