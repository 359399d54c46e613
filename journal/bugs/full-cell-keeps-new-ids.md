# A cell that refused its only client for want of room kept getting that client's new IDs

**Found by** a model tester, on real processes, just after [full parties began to refuse](../nothing-deleted-for-room.md). None of 100 requests was signed, beside an empty second cell.

**Cause.** A lone client is refused with 3% of the room free, so its parties never become full, and stay ready. Coordinators ranked cells only by readiness.

**Fix.** A cell in which fewer than four parties have room for every client ranks after those that do, and takes no overflow from them. It still serves if no other can.

**Cost.** A stamp is for all clients, so a flood that has filled one cell moves on to the next, with everybody else.

**Test.** `TestNewIDsLeaveAnUnfitCellAndReturn` in `internal/coordinator/router`, and `TestACellIsCrampedOnlyWhileTooFewPartiesHaveRoom` in the simulator.

State: fixed
