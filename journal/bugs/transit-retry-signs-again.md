# A retry through Vault's Transit API got a second signature, at a gateway with no job store

**Found by** a model, reading the journal.

A Transit call has a key and a message, and no ID. Vault's libraries retry by themselves, and each try was signed anew.

**Cause.** Only a [job store](../jobs-at-the-gateway.md) can answer a retry alike.

- Nonces that are derived from the message leak a share as soon as one signer, or a rolled-back copy of it, varies its own.
- The parties cannot remember the message when {1a, 2, 3, 4} and {1b, 5, 6, 7} each get the call, or all seven are restored from last week.

**Fix.** Without a store, Transit signs nothing, and its refusal says how to make one. It still makes and reads keys, and verifies.

**Cost.** A gateway that serves Transit needs `jobs init`, and signs no faster than its store commits. `oncesig dev` has one.

**Test.** `TestAGatewayWithNoStoreSaysWhatToSet` in `node/apiserver`.

The independent checker's gateways now have a store. Its rule `fresh-r` then broke five times in 176,993, since it took two Transit calls for one key and the empty message for two requests. It now takes them for a repeat, whose whole signature must be the same.

State: fixed
