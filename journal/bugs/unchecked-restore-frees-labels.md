# With the coordinators' notes lost too, a restore gave newer labels second keys

**Found by** a model's review of 0.8.0's defaults. The manual admitted it.

**Cause.** A restore was the operator's word that no key is missing. Only a coordinator's note or the optional `--keys` could gainsay it, and the lack of both was taken for agreement.

**Fix.** A restore in the lowest cell with no `--keys` leaves `keys/restore-unchecked`. That party deals no key, and so nobody makes one, until a coordinator shows it a tally of its own. It signs none meanwhile, so such a note is from before the restore, and rule 41 then judges the loss. Signing is not held up.

| Rival | Why it lost |
|---|---|
| Demand `--keys` or a waiver of every restore | It breaks every operator's runbook, for the usual case in which the notes survive, and the waiver would become a habit. |
| Take any note that has tallies | A blank coordinator notes those of the parties that have just copied the restored one. |

**Left.** A restore in another cell was [mended later](restore-in-second-cell-frees-labels.md). So were the loss of the doubt with [a handover or a disk](successor-drops-doubt-of-restore.md) or [a cell](removed-cell-drops-doubt-of-restore.md), and [a stale note](stale-note-checks-restore.md). Listings lack the lost keys without saying so.

**Test.** `TestNoLabelGetsASecondKeyAfterEveryDiskAndNoteIsLost` in `test/e2e`.

**Cost.** After a loss of the notes, no key is made until a restore with `--keys`, or until the file is deleted.

State: fixed
