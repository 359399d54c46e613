# Damage to the end of a journal could raise `disk_failing` for a sound disk

**Found by** the gate, in `deck operator`. The checker had damaged a stopped party's files at random, and that party then raised `disk_failing` beside `storage_damaged`.

**Cause.** The damage lay in bytes that the write-ahead log still held. The journal then moves to a new file, and refuses claims for that moment, here 0.2 s. That refusal to write over other bytes passed for a disk that takes no writes.

**Fix.** It raises no `disk_failing`. A write that fails during the move still does.

**Cost.** None.

**Test.** `TestAJournalThatMovesPastDamageIsNoFailingDisk` in `internal/party/space`.

State: fixed
