# On slow parties a large freeze got `retry` until it gave up

**Found by** a model tester, and by `TestAFreezeOutlastsASuccession`, which failed under the race detector on a busy machine.

With seven parties on one core beside 100 busy loops, 4,000 keys were not frozen after 60 s. A quarter at a time, they took 7 s.

**Cause.** Each round trip had a flat 900 ms, and later answers were dropped. The SDK kept four calls going and repeated each at once, so all the parties' work was late.

**Fix.** A call [waits for parties that are alive](../waiting-for-freezes.md), and the SDK sends fewer batches at once when they are slow.

**Cost.** Such a call may take 8 s.

**Test.** `TestOnlyAnAnswerThatCouldMatterIsWaitedFor` in `internal/coordinator/freezing`, and `TestALargeCallAboutFreezesGoesAtThePartiesPace` in `client`.

State: fixed
