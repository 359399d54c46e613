# A retry through Vault's Transit API gets a second signature, at a gateway with no job store

**Found by** a model, reading the journal.

A Transit call has a key and a message, and no ID. To answer a retry alike, the signature would have to depend on those two alone.

A gateway with a [job store](../jobs-at-the-gateway.md) remembers it there, and answers a retry as Vault does.

**Why there is no fix without one.** The signature could be computed from them, or remembered under them.

- Nonces that are derived from the message leak a share as soon as one signer, or a rolled-back copy of it, varies its own. Safe deterministic schemes have each signer prove its nonce, and are another protocol with no pooled nonces.
- Remembering fails when {1a, 2, 3, 4} and {1b, 5, 6, 7} each get the call, or all seven are restored from last week. Each group must sign a message that it has not seen, and nothing in the call says that it is a retry.
  A cache, or an ID hashed from the message, would repeat the signature in quiet times and fail under the very faults that cause retries.

Both signatures are valid and of one message, and no nonce is used twice. A call with an `Idempotency-Key` is refused, so that nobody counts on it.

**Test.** `TestATransitRetryGetsTheSameSignature` in `test/interop` shows it, and is expected to fail.

State: no fix
