# A party behind a thin link does not finish fetching large policies

**Found by** the network.

Each policy is asked for again every 500 ms, however much is under way. There was no time to fix it.

Test, expected to fail: `TestAPolicyThatIsOnItsWayIsAskedForLessAndLess` in `internal/testing/sim`.

State: open
