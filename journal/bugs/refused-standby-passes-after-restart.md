# A standby that a gateway had refused passed once PostgreSQL was restarted

**Found by** a model tester. It was trying to break [an earlier fix](standby-at-same-port-signs-again.md). After the restart a signed job got a second signature, and a cancelled one was signed.

**Cause.** The evidence was that the server had come up through recovery, which a clean restart clears. The refusal was stored nowhere.

**Fix.** A gateway or `sqlstore` that is refused spoils the mark, so the refusal lasts until the loss is accepted.

**Cost.** A crashed server that was reached at a new address needs that too, even if it then returns to its old one.

**Test.** `TestOnlyAServerThatRecoversAtANewAddressIsDoubted` in `test/interop`, for a gateway. No test restarts the server under `sqlstore`.

State: fixed
