# A key's events left out, in silence, that its child was disabled

**Found by** a model tester, on real processes.

Only a search that named the child found that.

**Cause.** A policy has only a disabled child's ID, which nothing ties to its parent.

**Fix.** A search of events without a path says what it cannot show, and how to ask for that. Deriving every path in the exports would still miss a child that has never signed.

**Cost.** None.

**Test.** `TestAnAuditFindsWhoSignedAndWhatBefellAKey` in `test/e2e`.

State: fixed
