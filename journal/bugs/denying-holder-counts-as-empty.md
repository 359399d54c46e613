# `outcome_unknown` is said while the parties that hold the signature deny the request

**Found by** a model tester (request IDs).

A party that denied a request counted as having looked.

**Fix,** as part of [one ruling](../one-ruling.md). `outcome_unknown` takes four parties that did look, so one of them has any signature that four have stored.

**Test.** `TestHoldersThatDenyARequestHaveNotLooked` in `internal/testing/sim`.

State: fixed
