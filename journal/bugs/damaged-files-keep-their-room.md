# Files of results that are damaged in place keep their room, so copies are dropped and the guard passes

**Found by** a model tester.

**Steps.** As lost-files-keep-their-room (30,000 signatures take three quarters of the quota), but zero each party's `results/*.log` in place. Wait for `storage_damaged` and for the guard before the next party.

**Result.** Every check passes, and 14,250 of 30,000 get `outcome_unknown`.

**Cause.** `Store.measured` (internal/party/results/upkeep.go) resizes a log to its length, so one with no sound page keeps all its room, and real copies give way before it. Copies that are left out for lack of room count as copied, and are no `status.Gap`.

**Test.** `damaged-files-keep-their-room.mjs`, for `test/open/run`.

State: open
