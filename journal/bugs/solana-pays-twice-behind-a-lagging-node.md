# The Solana worker paid twice when one status came from a node that was behind

**Found by** a model tester (examples).

One node of a pool said that the blockhash had expired, and another, which had not reached the payment's block, gave the status `null`.

The cause and the fix are those of [the pruned history](solana-pays-again-after-pruning.md). Blocks prove the same whichever node serves them.

**Test.** `TestTheSolanaExampleTakesNoSilenceForProof` in `test/interop`.

State: fixed
