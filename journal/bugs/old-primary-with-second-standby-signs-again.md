# An old primary that returned with a second standby signed jobs again

**Found by** a model tester. A primary with `FIRST 1 (b, c)` lost power with C and one gateway, and B was promoted as the manual said. When the power returned, that gateway gave one job a second signature, signed another with another message, and signed one that was `never_signed`. `doctor` passed on both sides.

**Cause.** All that fenced an old primary was that its commits wait for a standby, and any standby will do. A gateway compared the store only with its own note, so one that had been away vouched for the old server.

**Fix.** [The parties witness the store](../job-witness.md). The gateway that returns asks them first, and finds that the old primary lacks the new one's marks. It leaves no mark there, so the new primary goes on.

**Test.** `TestNoJobHasTwoOutcomesWhateverHappensToItsDatabase` in `test/interop` runs two live primaries under load. In `internal/node/jobs`: `TestTwoCopiesOfAStoreGiveAJobOneOutcome` and `TestAGatewayThatStartsAtAStaleCopyStopsNoOther`.

State: fixed
