# The vote's trip passed for a jam, and a failover then made thousands of calls late

**Found by** `machines-lose-power`, before votes were released. Each triple failure made 4,000 to 16,600 calls late, against 1,900 to 4,000 in 0.7.0.

**Cause.** The time that a coordinator says it expects left out the vote's trip, which is 50 ms at the far site. An SDK takes answers that are over 50 ms later than expected for a queue on its own link. It then sends each coordinator only what that has lately carried, which for a standby is 28 KB a round trip. So the callers of a dead coordinator held their own calls back for about a second. [The trace](../votes-recover.md) found four smaller causes too.

**Fix.** The expected time counts that trip. And in a jam, a standby may have as much as the caller's links have carried together, so that another wrong forecast cannot do the same.

**Tests.** `TestCoordinatorsExpectTheTimeThatCallsTake` in the simulator, and `TestAStandbyIsSentTheWholeLoadInASeemingJam` in `internal/caller`. Each failed without its fix.

State: fixed
