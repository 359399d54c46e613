# A gateway whose only client was refused for room said that it was ready

**Found by** a model tester, on real processes. Every new job got "this client has filled its share", while `/readyz` and Vault's health gave 200. No release had it.

**Cause.** The largest client is refused with 3% of the room left, so the parties stay ready. A gateway asked only whether their policies list its clients.

**Fix.** It is also unready, and sealed in Vault's API, while the parties lack room for every one of its clients. A balancer still falls back on it, so lookups, cancels and freezes go on. `status` still says that the cluster can sign, as it can for a smaller client, and shows `storage_full`.

**Tests.** `TestAGatewayWithNoRoomIsUnready` in `internal/node/apiserver`, and the simulator's `fitness_test.go`. The tester's script shows the two together. A test on real processes failed now and then: in a room small enough to fill quickly, the parties could use up its last 3% too, and so give another cause.

State: fixed
