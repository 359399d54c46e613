# After one restart of the near gateway, the Go SDK's jobs stayed at the far one

**Found by** a model tester.

It came from [hedging jobs](sdk-jobs-stay-at-gateway-without-database.md), and no release had it. Jobs took 272 ms, where they had taken 12.

**Cause.** The gateway that answered last was the favourite for ever.

**Fix.** Every 5 s, one job begins at the best gateway for request IDs.

**Cost.** While that one has no database, one job in 5 s waits for its hedge.

**Test.** `TestJobsReturnToTheFirstGateway`.

State: fixed
