# An export between a restore and the party's start makes `audit find` silent again

**Found by** a model tester.

**Steps.** As in find-silent-after-restored-snapshots, but each of the four restored parties runs its regular export before it starts. The supplied timer does so every five minutes, whether or not the party runs.

**Result.** No row, status 0, with four `rolled_back` alarms.

**Cause.** `trail.lapses` (internal/ops/audit/uncovered.go) begins the lapse at the last export before the peer *noticed*. That export is of the disk that was already restored, so each lapse is a second long, and none overlap.

**Test.** `export-before-start-hides-rollback.mjs`, for `test/open/run`.

State: open
