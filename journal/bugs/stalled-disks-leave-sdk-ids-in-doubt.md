# After a stall of the disks, the Go SDK's repeated IDs stayed in doubt with every node up

**Found by** a model tester (the core).

The parties' disks stalled for 6 s, so that two calls for an ID timed out. The third took a signature that was never stored, and 4 to 7 of 100 IDs stayed in doubt for as long as their worker asked. [Ratifying](../ratifying.md) caused it.

**Cause.** A seat keeps one number for the later tries of all of a name's calls. It signed a third call's first try, and then would not ratify it. The members would have rebuilt the signature as an orphan, but each hand-over put that off.

**Fix.** A seat releases no share for such a try, so the call takes the name over. Only the first request to ratify restarts an orphan's wait.

**Cost.** After two calls for an ID have each failed past their first try, the next takes one or two more round trips.

**Test.** `TestACallIsSignedAfterTwoOthersHaveTimedOut` and `TestRepeatedHandOversDoNotPutOffAnOrphansRebuilding` in `internal/testing/sim`.

State: fixed
