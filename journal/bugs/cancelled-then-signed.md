# A request is refused as `cancelled`, and the ID is then signed

**Found by** a model tester (request IDs).

One cancelled seat turned any final refusal into `cancelled`, while a forked party's original counted as ended.

**Fix,** as part of [one ruling](../one-ruling.md). `cancelled` takes cancelled seats that leave no lane, counting every seat that has not itself said that it is closed. Short of that, the answer is `retry` and then `outcome_unknown`.

**Test.** `TestAnIDThatWasCalledCancelledIsNotSigned` in `internal/testing/sim`.

State: fixed
