# After a failure, the SDK could take a far coordinator for a near one

**Found by** reading the late calls of [the run on seven machines](../runs/seven-machines-lose-power.md). At its second fault, about 1,000 of 3,295 had gone from the far site to a coordinator 50 or 70 ms away, though their own site had one. For half a second, as many calls as one SDK client makes went 70 ms away.

**Cause.** The SDK took the first batch after a ping for its pong. But a coordinator also sends a batch unasked when a failover begins or ends. If that crossed a ping, the round trip seemed short. The real pong then passed for the next ping's, and so on while pings were frequent. On a new connection, one such sample set the whole estimate: in the SDK's model, 70 ms became 1. In a trace on real processes, 50 ms became 30.

**Fix.** A batch that brings a change cannot shorten the estimate, and the next ping waits until the last one's pong is due.

**A wrong guess.** We first blamed overdue answers at the near coordinator. In the model, stalls of up to 130 ms sent no call elsewhere.

**Gain.** None shows on one machine, where few calls went astray. `machines-lose-power --callers-at-sites`, cut to 52 s, kept 99.56% before and 99.48% after, in one run each.

**Test.** `TestNewsThatCrossesAPingDoesNotMakeACoordinatorSeemNear` in `internal/caller`.

State: fixed
