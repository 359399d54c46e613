# A drained restart on a starved cluster left requests in doubt

**Found by** the restart drill, with 5 of 2,517 requests in one run of four.

**Likely cause.** That run was not traced. Coordinators fall back on a drained party when the others seem silent, so it could be stopped with shares in hand that nobody had yet combined.

**Fix.** SIGTERM drains a second time. [Each drain looks afresh](bug-second-drain-checks-nothing.md), and [fails while the party holds such shares](bug-drain-passes-with-orphans.md).

**Test.** `TestADrainedPartyThatIsNeededAgainDoesNotDrain` in the simulator. With all nine nodes and the load on one busy core, six runs of `TestDrainedRestartsFailNothingAndKeepTheReserves` failed none of 31,248 requests.

State: fixed
