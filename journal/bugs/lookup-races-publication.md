# A lookup by ID that races the signature gets `message_needed`

**Found by** a model tester (request IDs).

Replies from before the result had arrived were judged as final.

**Fix,** as part of [one ruling](../one-ruling.md). A seat that is held says which attempt it keeps a share of. The lookup is told `retry` while such members would make up the four, and asks once more before it believes seats that knew of nothing.

**Test.** `TestALookupThatRacesItsSignatureIsNotToldToBringTheMessage` in `internal/testing/sim`.

State: fixed
