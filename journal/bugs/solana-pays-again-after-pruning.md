# The Solana worker paid a finished job again once the node had pruned its history

**Found by** a model tester (examples).

A job that was taken up again after its blockhash had expired was paid a second time, with exit status 0.

**Cause.** The worker stored no outcome, and took a status of `null` for proof that the transaction had never landed.

**Fix.** It stores each transaction's fate. It rebuilds only after reading every block that could hold the transaction, and fails if it cannot.
[solana-proof.md](../solana-proof.md) has the reasons. That costs 151 calls of `getBlock` for each expired transaction. A draft that an earlier worker stored has no slot, so if it expires unseen, the worker stops.

**Test.** `TestTheSolanaExampleTakesNoSilenceForProof` in `test/interop`.

State: fixed
