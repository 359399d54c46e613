# Audit records that were deleted unexported failed no command

**Found by** a model, from a caveat of the manual. If a party deleted records before its first export, `audit verify`, `find` and `print` exited with 0. `audit export` did so after any such deletion.

**Cause.** An export that was meant to begin at the journal's start passed for a window that begins late.

**Fix.** That is a `gap`. The export that first meets the loss is written, and exits with 1 [if it can know that no other has the records](lone-export-fails-for-saved-records.md). A search whose `--since` is after a gap succeeds.

**Why the deletion stays.** A disk is finite, and the exporter is another program. When it does not run, a party must delete records or stop signing. All parties fill at the same rate, so stopping would end all signing with seven sound parties and a full pool, against the fourth promise. No rule of safety reads the journal. So records can still be lost, after `export_overdue`; only the silence is fixed.

**Cost.** A lone export on the side, of a journal whose start has gone, now fails `verify` unless the regular series is given too.

**Test.** `TestRecordsThatWereDeletedUnexportedFailTheExportAndEverySearchOfTheirTime` in `internal/ops/audit`.

State: fixed
