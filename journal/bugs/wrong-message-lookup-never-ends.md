# A lookup with the wrong message gets only `retry`

**Found by** a model tester (request IDs).

Parties that replied with a conflict were counted as out of reach.

**Fix,** as part of [one ruling](../one-ruling.md). A lookup gets `id_conflict` on the same word as a request to sign.

**Test.** `TestALookupWithTheWrongMessageEnds` in `internal/testing/sim`.

State: fixed
