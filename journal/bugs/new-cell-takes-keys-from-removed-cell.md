# A new cell took its keys from a removed cell, and signed with keys that were frozen since

**Found by** a model tester.

Cell 1 was removed, a key was frozen, and cell 2 was added. With cell 0 down, cells 1 and 2 started. Cell 2 signed with the frozen key.

**Cause.** A removed cell handed on its keys with its own stale freezes. It also took any listed twin for one that had every freeze, even one on an empty disk.

**Fix.** A party that a freeze may have passed over hands on no key. A twin that it meets after its removal must vouch, as for a cell that is listed again, and a new cell vouches for no other until it has keys.

**Cost.** A new cell waits for a listed cell that has the keys.

**Test.** `TestANewCellDoesNotVouchForOneThatMissedAFreeze`.

State: fixed
