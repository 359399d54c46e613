# Files of results that were damaged in place kept their room, and the guard passed

**Found by** a model tester, on real processes. Each party's logs were zeroed in turn, under a quota. Every check passed, and 14,250 of 30,000 signatures were lost.

**Cause.** [An earlier fix](lost-files-keep-their-room.md) freed only the room of bytes that were gone. And copies that were left out for want of room counted as copied.

**Fix.** A log with no sound page goes first when room is short. Copies that are left out are a gap until they would have expired, which also covers partial damage and a new disk that is too small.

**Cost.** Until then, or until that party has more room and restarts, the others' checks need `--disk kept`. A copy that was stored can still give way to newer signatures, with `short_retention`.

**Test.** `TestARuinedLogGivesWayToCopies` in `internal/party/results`, and `TestCopiesThatWereLeftOutKeepDisksButNoProcess` in `internal/ops/oncall`.

State: fixed
