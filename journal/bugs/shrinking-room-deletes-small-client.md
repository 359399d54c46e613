# When the room shrank, an idle small client lost all its signatures

**Found by** a model tester, on real processes. Another program took space, and a client lost all its 300 signatures while one with 9,000 lost none.

**Cause.** A shrinking was charged to whoever had written the newest bytes. Copies that arrived, and debts that a restart had lost, took the same path. That is the likely cause of another report, that restarts alone cost an idle client 102 signatures, which parties then copied back and deleted again.

**Fix.** [Nothing is deleted for room](../nothing-deleted-for-room.md), whose page has the cost.

**Test.** `TestNoSignatureGoesBeforeItsTime` in `internal/party/results`, which shrinks the room and restarts at random, and `TestAShrinkingRoomCostsNoSignatureAndNoRecord` in `internal/party/space`.

State: fixed
