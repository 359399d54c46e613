# A cold snapshot that started at a new address signed lost jobs again

**Found by** a model tester.

A copy of a cleanly stopped PostgreSQL took over, and the gateway was restarted with its address. A signed job got another signature, and a `never_signed` one got a signature.

**Cause.** Such a copy needs no recovery, so the guard took it for a server that had moved.

**Fix.** [Each gateway notes the store's last commit](restored-job-store-signs-again.md), which has the cost.

**Test.** `TestAStoreWhoseFilesAreRestoredWithNoGatewayRunningTakesNoLostJob` in `test/interop`, whose copy the mark cannot tell either.

State: fixed
