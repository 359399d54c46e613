# A party behind a thin link did not finish fetching large policies

**Found by** a model tester (the network).

**Cause.** Each policy was asked for again every 500 ms, however much was under way.

**Tried.** Doubling the wait made a party take over 1.5 s to recover from lost copies, which `TestOneHostCannotShowResultsToARevokedClient` forbids. One wait for each operator would also let a false listing hold up a revocation.

**Fix.** A peer is asked for one copy at a time. If that is overdue, it is asked for an echo, which is small and waits in the same queue. An echo that comes first shows that the copy was lost. Other peers are asked meanwhile, as before, so a liar still costs one turn.

**Cost.** A node with one peer fetches several policies a round trip apart.

**Tests.** `TestAPolicyThatIsOnItsWayIsAskedForLessAndLess` and `TestAPartyBehindAThinLinkGetsEveryLargePolicy` in `internal/testing/sim`.

State: fixed
