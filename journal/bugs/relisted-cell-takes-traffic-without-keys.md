# A cell that comes back on its old disks takes the traffic before it has the keys

**Found by** a model tester.

**Steps.** Two cells. Remove cell 1. Make 400,000 keys. List it again and start it on its old disks. Sign with the newest key at coordinator 2, under fresh IDs.

**Result.** After 6 s coordinator 2 gave out cell 1's stamps, when no party there had over 154,001 of 400,002 keys. Until 14.7 s every call got `retry`, "a party is catching up on keys", with cell 0 sound.

**Cause.** `assess` (internal/keys/catchup/assess.go) waits for twins only if `newcomer`, and `filled` is true, whenever the party starts with any key (`Store.Count() > 0`, catchup.go). Three equally stale peers then make it usable. By reading, the same goes for a third cell after a long outage, and for a new cell that restarts during its first copying.

**Test.** `relisted-cell-takes-traffic-without-keys.mjs`, for `test/open/run`.

State: open
