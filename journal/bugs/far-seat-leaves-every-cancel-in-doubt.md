# One party 650 ms away left every cancel and lookup of an unsigned ID in doubt

**Found by** a model tester, trying to break [the fix for a lying signer](lying-signer-denies-signature.md).

**How it showed.** All seven parties are up, and one is 650 ms from the coordinator. Cancels and lookups of unsent IDs were in doubt about it, however often they were repeated.

**Cause.** A party up to 700 ms away is seated, and those answers take every seat's word. But their deadline was 600 ms.

**Fix.** A call whose answer awaits a punctual party over 300 ms away has the deadline of a contested one, a little over 700 ms. What an answer takes is unchanged.

**Cost.** If that party does not reply, the refusal comes up to 150 ms later, still within a second.

**Test.** `TestAFarSeatIsHeard` in `internal/testing/sim`.

State: fixed
