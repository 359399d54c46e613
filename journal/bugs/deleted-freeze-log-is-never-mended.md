# A party whose log of freezes was deleted or replaced never stored a freeze again

**Found by** a model tester, on real processes. With four such parties every freeze got `retry`, and one failed every guard until it restarted.

**Cause.** The disk kept the descriptor of the file that the name had left, so each later append failed. Other logs go on under a new name, and the simulator's disk has no descriptors.

**Fix.** The append that reports the loss also closes the descriptor.

**Cost.** None.

**Test.** `TestAppendsGoOnOnceTheLossOfTheirFileIsReported` in `internal/host/disk`.

State: fixed
