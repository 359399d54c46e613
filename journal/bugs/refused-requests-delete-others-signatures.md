# One client's refused requests deleted an idle client's signatures

**Found by** a model tester, on real processes. After 150,000 requests for a key that did not exist, up to 17,000 of an idle client's 60,000 IDs gave `outcome_unknown`.

**Cause.** Each refused request is journaled, and unexported journal shrank the room for results. Nobody owed for it, so whoever had signed last was charged.

**Fix.** [Nothing is deleted for room](../nothing-deleted-for-room.md), whose page has the cost. Records that bring no new name are charged to their coordinator, which is refused before the others.

**Test.** `TestRefusedRequestsCostOnlyTheirCoordinator` in `internal/party/space`, and `TestFiveClientsFillTheDisksAndLoseNothing` in `test/access`.

State: fixed
