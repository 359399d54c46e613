# After a restore, a frozen key signs beside a coordinator that has kept its freeze

**Found by** a model tester, on real processes.

Every party was restored. While they copied 60,000 freezes back from one coordinator, a frozen key signed 7 to 12 times through another.

**Cause.** A gate waited only for its own link's facts. A revocation had the same window, for one round trip.

**Fix.** In its first minute, a party signs nothing and answers nothing about freezes while four operators' tallies show that it lacks some. See [the design](../facts-before-requests.md).

**Cost.** If freezes are lost for good, a note has counted them and a listed coordinator is down, each start costs a minute until that note is deleted. A dishonest coordinator that has kept such tallies can do the same.

**Test.** Two sagas in `TestSagasThatOnceFailed`, of this name and of a revocation. `TestProofOfALostFreezeStopsAPartyOnlyForItsFirstMinute` shows that service comes back.

State: fixed
