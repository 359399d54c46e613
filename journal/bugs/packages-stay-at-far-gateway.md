# Both packages stayed at a far gateway after the near one had come back

**Found by** a model, reading the code, and by a model tester.

After one failover, every later call took the longer trip.

**Cause.** A call began at the gateway that had answered last, for good.

**Fix.** Every five seconds one call begins at a gateway that is listed earlier, with the favourite as its hedge, as in [the Go SDK](sdk-jobs-stay-at-far-gateway.md).

**Cost.** While that gateway is frozen, that one call waits for its hedge.

**Test.** "calls return to an earlier gateway once it serves again", in both packages.

State: fixed
