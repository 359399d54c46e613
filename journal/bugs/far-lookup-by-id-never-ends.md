# At 200 ms from the parties, a lookup by ID that needed the stubs got a bare `retry` every time

**Found by** a model tester.

With three of the signers up, 24 of 24 such lookups failed, while new signatures succeeded.

**Cause.** It takes three or more round trips, a call had 600 ms, and each call began again.

**Fix.** The coordinator keeps the signers' orders, the likeliest key and who has a large message for up to 30 s, and a retry starts from those. Four parties still bear them out in each call. Keeping only the orders did not do, since a large message's call ended before it had them. Such a lookup also has the longer deadline.

**Cost.** Memory for up to 4,096 lookups. A far lookup may take a few tries at one coordinator.

**Test.** `TestAFarLookupByIDGoesOnFromItsLastTry` in `internal/testing/sim`.

State: fixed
