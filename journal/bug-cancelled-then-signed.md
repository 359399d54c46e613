# A request is refused as `cancelled`, and the ID is then signed

**Found by** a model tester (request IDs).

One cancelled seat turns a refusal into `cancelled`, while a forked party's original counts as ended. There was no time to fix it.

Test, expected to fail: `TestAnIDThatWasCalledCancelledIsNotSigned` in `internal/testing/sim`.

State: open
