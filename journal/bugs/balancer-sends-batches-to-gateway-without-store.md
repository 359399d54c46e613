# The balancer gave half of all batches to the one gateway that had lost its job store

**Found by** a model tester.

Of 500 batches of jobs, 255 were signed, and as many of Transit's. Every single job was.

**Cause.** A batch whose rows all got `retry` had status 200, so it was not sent again, and the balancer favoured the gateway that failed soonest.

**Fix.** If the store fails every row, the whole call gets `retry`, with 503. A backend of their own for jobs would have doubled the connections and the checks.

**Cost.** Such a batch is sent twice.

**Test.** `TestABatchThatTheStoreFailsWhollyHasAStatusThatBalancersRetry` in `internal/node/apiserver`.

State: fixed
