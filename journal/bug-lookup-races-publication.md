# A lookup by ID that races the signature gets `message_needed`

**Found by** a model tester (request IDs).

Replies from before the result arrived are judged as final. There was no time to fix it.

Test, expected to fail: `TestALookupThatRacesItsSignatureIsNotToldToBringTheMessage` in `internal/testing/sim`.

State: open
