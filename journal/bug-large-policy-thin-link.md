# A party behind a thin link does not finish fetching large policies

**Found by** the network.

Each policy is asked for again every 500 ms, however much is under way.

**Tried.** Doubling the wait for each peer and edition passed the test below. But after 5 s of lost copies a party then took over 1.5 s to recover, which `TestOneHostCannotShowResultsToARevokedClient` forbids. A fix must tell a copy that is lost from one that is queued. One wait for each operator would also let a false listing hold up a revocation.

Test, expected to fail: `TestAPolicyThatIsOnItsWayIsAskedForLessAndLess` in `internal/testing/sim`.

State: open
