# A lookup with the wrong message gets only `retry`

**Found by** a model tester (request IDs).

Parties that replied with a conflict are counted as out of reach. There was no time to fix it.

Test, expected to fail: `TestALookupWithTheWrongMessageEnds` in `internal/testing/sim`.

State: open
