# With the first name server silent, the SDK never connected

**Found by** a model tester (the SDK).

The resolver takes 5 s to go on to the second server. The SDK gave each attempt 3 s in all, and then began afresh.

**Fix.** The connection and the greeting get 3 s each, and the lookup is left to gRPC's own limit of 30 s. The first call still needs a timeout that is longer than the lookup.

**Test.** `TestASlowNameServerIsWaitedFor` in `client`.

State: fixed
