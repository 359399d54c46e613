# A lookup of an ID in doubt gets `retry` until its stamp closes

**Found by** a model tester (request IDs).

Any seat with a holder makes a lookup wait, even if a member of its attempt has ended. There was no time to fix it.

Test, expected to fail: `TestALookupOfAnIDInDoubtEnds` in `internal/testing/sim`.

State: open
