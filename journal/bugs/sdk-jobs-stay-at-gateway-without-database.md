# The Go SDK's jobs kept going to a gateway that had lost its database

**Found by** a model tester.

With a sound gateway on the list, 25 of 50 jobs took over 250 ms.

**Cause.** A job was never hedged, and began at the gateway with the best grade for request IDs.

**Fix.** A job begins at the gateway that answered the last one, and goes to the next too after 120 ms, or half as long again as jobs have lately taken.

**Cost.** A slow job may be sent twice. The store keeps one signature.

**Test.** `TestJobsLeaveAGatewayThatHasLostItsDatabase`.

State: fixed
