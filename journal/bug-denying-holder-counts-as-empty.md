# `outcome_unknown` is said while the parties that hold the signature deny the request

**Found by** a model tester (request IDs).

A party that denies a request counts as having looked. There was no time to fix it.

Test, expected to fail: `TestHoldersThatDenyARequestHaveNotLooked` in `internal/testing/sim`.

State: open
