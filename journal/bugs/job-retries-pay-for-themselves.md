# The Go SDK repeated every refused job while most were signed

**Found by** reading, after [the same fault on streams](../votes-recover.md#the-smaller-causes).

With a quarter of all tries refused, 1,000 jobs were sent 1,333 times. The manual allows one repeat for every ten new calls.

**Cause.** A signed retry earned one and a half tries. So the budget never ran out while two retries in three were signed, though each only took a first try's place.

**Fix.** A retry earns nothing at a gateway that has refused a first try in the last 300 ms. Another gateway's refusals do not count, or a burst could not leave one that has lost its database.

**Cost.** In such an overload a refused job waits longer for its next try. The change was not run on real processes.

**Test.** `TestRetriesAddLittleToJobsThatArePartlyRefused` and `TestABurstOfJobsLeavesAGatewayThatRefusesAll` in `client`.

State: fixed
