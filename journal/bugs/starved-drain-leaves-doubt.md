# A drained party that was needed again could be stopped with shares in hand

**Found by** reading, after the restart drill had left 5 of 2,517 requests in doubt in one run of four on a starved cluster.

**Cause.** Coordinators fall back on a drained party when the others seem silent. It could then be stopped with shares that nobody had yet combined.

**Fix.** SIGTERM drains a second time. [Each drain looks afresh](second-drain-checks-nothing.md), and [fails while the party holds such shares](drain-passes-with-orphans.md).

**Test.** `TestADrainedPartyThatIsNeededAgainDoesNotDrain` in the simulator.

**What was not shown.** The drill's failure was never traced, so we do not know that this was its cause. With all nine nodes and the load on one busy core, six runs of `TestDrainedRestartsFailNothingAndKeepTheReserves` have since failed none of 31,248 requests. That is weak evidence: a fault that shows in one run of four misses six runs about one time in six.

State: fixed
