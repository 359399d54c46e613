# Making keys fills every party's volume at once, and nothing is signed

**Found by** a model tester.

**Steps.** Give each party its own 256 MiB volume with 40 MiB free. Make keys, 1,000 to a call, until one call is refused. Sign with an old key.

**Result.** After about 50,000 keys, all seven volumes have under 4 MiB free (margin 12.8). 0 of 20 calls are signed, and 0 of 20 after a restart. Every party stores every key, so like volumes fill together. Keys cannot be deleted, so only more space helps. This may be the stall at 373,000 keys.

**Cause.** Dealing never looked at free space, so keys were written until a write failed. Signing stops earlier, at half the margin.

**Fix.** `party/space` gives the keys a room, as it does the reserve: what leaves the margin and the records' floor. A party counts against it what it has dealt, locked and not yet indexed, too. Past it, the party and its twins deal no more, and it raises `keys_disk_low`. The reserve stops one margin sooner, or on a small volume it would leave no room for any key. Keys that exist are still always copied.

**Cost.** Three more `statfs` calls twice a second, and a smaller reserve on a volume that cannot hold the pool.

**Test.** `TestAFullDiskInAnyCellStopsOnlyNewKeys` in `internal/keys`, and `TestKeysThatFillTheirRoomLeaveEnoughToSign` in `internal/party/space`.

State: fixed
