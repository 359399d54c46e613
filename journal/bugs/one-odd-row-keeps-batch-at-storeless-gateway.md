# With one request ID or one bad label in it, a batch still fails at the gateway that has lost its job store

**Found by** a model tester.

**Steps.** As in that case. Send 200 batches of ten jobs, 200 with an eleventh job whose label has no key, and 200 with an eleventh row that has a request ID.

**Result.** 200, 133 and 132. All 135 failures had status 200 and "the job store cannot be used now". A run on a very busy machine, which did not record the reasons, gave 200, 16 and 0.

**Cause.** `signWithJobs` in handlers/jobs.go gives 503 only if `len(ended) == len(results)`. A row that was refused before the store, or is no job, is not in `ended`.

**Fix.** A batch with any job goes to [the gateways whose store works](../balancer-checks.md). A 503 for such a batch would have hidden its other rows' answers.

**Test.** `TestTheBalancerSendsNoJobToAGatewayThatHasLostItsStore` in `test/interop` replaces the script. It sends both kinds of batch.

State: fixed
