# Empty disks in a relisted cell vouch for its old ones, and a frozen key signs

**Found by** a model tester.

**Steps.** Remove cell 1, stop it, freeze a key, and list the cell again. Cell 0 loses its disks, and starts before its restore. Start cell 1 on three old disks and four empty ones.

**Result.** The frozen key signs.

**Cause.** In `vouch` (internal/party/freezes/cells.go), the test of `Unfilled` applies only to twins. A peer needs only `hadATwinsLog`, and an empty twin's empty log counts.

**Test.** `empty-peers-vouch-for-relisted-party.mjs`, for `test/open/run`.

State: open
