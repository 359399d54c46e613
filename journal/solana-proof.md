# Proving that a Solana transaction never landed

**Stands.** The code is in `examples/solana`.

## What a node's answers mean

These come from Agave's source, and from `@solana/kit`'s description of the calls. No real node was run: the tests use LiteSVM behind a made-up list of blocks.

- `get_signature_statuses` (`rpc/src/rpc.rs`) answers from the node's own latest bank, its blockstore and its archive. It gives `null` with no error if the node is behind,
  if its ledger is pruned, and if the archive's query fails.
- `get_blocks_with_limit` starts at the first block that the node has, and gives an empty list if the archive fails. So a list can have gaps.
- `get_block` gives a whole final block, `null` or an error. The block names its parent's hash.
- A hash is good while `last_hash_index - hash_index <= max_age` (`blockhash_queue.rs`), and a block's own hash is added at its end. So the block after
  `lastValidBlockHeight` can still hold the transaction.

## Options

| Evidence | Outcome |
|---|---|
| `null`, if `getFirstAvailableBlock` is early enough | Another node of the pool may answer each call, a ledger may have a gap from a restart, and a failed archive looks the same. |
| `null`, if `context.slot` is just after the expiry | It would rest on the status cache's 300 roots (`status_cache.rs`). Recent nodes can leave signatures out of that cache, and a worker that came a minute late could never go on. |
| A durable nonce | It removes the question, but needs an account for each payment under way, and another kind of transaction for the approver to read. |
| **Read the blocks from the blockhash on, each naming the one before** | Kept. A gap, a lag or a pruned ledger can only make it fail. |

A node that lies is not covered. It could as well say that a payment was made.
