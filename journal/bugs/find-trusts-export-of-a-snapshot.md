# An audit export from a snapshot passed for current, so `audit find --until` denied a signature

**Found by** a model tester (operators' tools).

Each party's snapshot was exported with `--data-dir`, after a later payment. A search up to that payment's time found nothing, and exited with 0.

**Cause.** An export was taken to show that its journal ended there at the time of the export.

**Fix.** Such an export says `copy` in its header, and reaches only to its last record. One that has no record counts for nothing.

**Cost.** Exports of snapshots that an earlier release made are not marked.

**Test.** `TestExportsOfSnapshotsReachOnlyToTheirLastRecords` in `internal/ops/audit`.

State: fixed
