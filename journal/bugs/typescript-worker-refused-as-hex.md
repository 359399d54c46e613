# The TypeScript worker could not sign a message whose base64 reads as hex

**Found by** a model tester (clients and connectors), with bytes that it chose.

**Cause.** The API refuses such a `message`, and the worker never used `message_hex`.

**Fix.** It always does. The Solana worker needs no change, since no transaction's first bytes read as hex.

**Test.** `TestAReplacedWorkerGetsTheSameSignature` in test/interop.

State: fixed
