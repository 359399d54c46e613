# A gateway whose only client was refused for room said that it was ready

**Found by** a model tester, on real processes. Every new job got "this client has filled its share", while `/readyz` and Vault's health gave 200. No release had it.

**Cause.** The largest client is refused with 3% of the room left, so the parties stay ready. A gateway asked only whether their policies list its clients.

**Fix.** It is also unready, and sealed in Vault's API, while the parties lack room for every one of its clients. A balancer still falls back on it, so lookups, cancels and freezes go on. `status` still says that the cluster can sign, as it can for a smaller client, and shows `storage_full`.

**Tests.** `TestAGatewayWithNoRoomIsUnready` in `internal/node/apiserver`, the simulator's `fitness_test.go`, and `TestAGatewayWhoseOnlyClientHasNoRoomIsNotReady` in `test/e2e`. With a room of 256 KiB the last failed now and then, since the parties could use up its last 3% too, and so give another cause. It now has 1 MiB.

State: fixed
