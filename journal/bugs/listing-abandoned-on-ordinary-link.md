# Listing keys failed over a 50 Mbit/s link if two coordinators were listed

**Found by** a model tester (clients).

Heartbeats queued behind the page, so the coordinator was graded silent while its bytes arrived at full speed. The call was abandoned, and the same happened at the other coordinator.

**Fix.** A call is abandoned only if no byte at all has arrived on its connection for `Failover`.

**Test.** `TestAPageThatIsArrivingIsNotAbandoned` in `client`.

State: fixed
