# After four disks are restored from snapshots, `audit find` omits a signature and exits with 0

**Found by** a model tester.

**Steps.** All export. Snapshot the disks. Sign a payout. Restore its four signers from the snapshots, one at a time; the other three stay up. All export again. Search every export for the payout.

**Result.** "nothing in these exports matches", status 0. `audit verify` says "No findings, and every chain is whole", while the parties have four `rolled_back` alarms. Empty disks with no earlier export give the same (run once, with all seven).

**Cause.** `trail.lapses` (internal/ops/audit/uncovered.go) sees a loss only if an export's tip is left behind. A snapshot that is newer than the last export continues the chain. The peers know of the rollback, but the search makes no use of that.

**Test.** `find-silent-after-restored-snapshots.mjs`, for `test/open/run`.

State: open
