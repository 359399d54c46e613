# A changed message is told to go on under a new ID while the original can still be signed

**Found by** a model tester (request IDs).

A seat that is away is taken into account only if the name was cancelled. There was no time to fix it.

Test, expected to fail: `TestAChangedMessageIsNotSentOnWhileTheFirstCanBeSigned` in `internal/testing/sim`.

State: open
