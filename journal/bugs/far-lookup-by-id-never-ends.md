# At 200 ms from the parties, a lookup by ID that needs the stubs gets a bare `retry` every time

**Found by** a model tester.

**Steps.** Sign while parties 5 to 7 are down. Start them, and stop party 1. Look the IDs up at a coordinator with a round trip of 200 ms to the parties.

**Result.** 24 of 24 got `retry`, not in doubt: "no answer could be had in time". 24 of 24 new signatures, and of lookups with key and message, succeeded.

**Cause.** By reading and timing: it takes three round trips (find, attest, pass on), or four for a message over 2 KiB. With the only signer 100 ms away, that was 340 and 450 ms. `Request.Deadline` (coordinator/call/request.go) gives 600 ms, and each call begins again without the orders.

**Test.** `far-lookup-by-id-never-ends.mjs`, for `test/open/run`.

State: open
