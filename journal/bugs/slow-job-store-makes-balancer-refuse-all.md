# A slow job store made the supplied balancer refuse most calls with request IDs

**Found by** a model tester.

With each of the database's replies 0.6 s late, 787 of 1,250 such calls got the balancer's own 503.

**Cause.** Each job waited a second at each of three gateways. The balancer took that for its own overload and limited the calls under way, and the waiting jobs filled that room.

**Fix.** Jobs, Transit's included, have a room of their own. Not timing them lost: they would have taken all the connections to the gateways instead.

**Cost.** A balancer that is behind allows 100 more calls under way. The first jobs [still wait three seconds](large-jobs-fill-the-balancer.md) for their `retry`.

**Test.** `TestABalancerThatHasFallenBehindRefusesTheExcess` in `test/interop`.

State: fixed
