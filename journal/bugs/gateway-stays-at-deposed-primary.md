# With `host=A,B`, a gateway stays at a deposed A that has come back, though B has every job

**Found by** a model tester.

**Steps.** A has the synchronous standby B. Kill A, promote B, and sign. Start A as it was, as when its power returns. Restart the gateway.

**Result.** No job in 30 s: "the store was restored, or its standby promoted".

**Cause.** `dialer.failed` (store/connect.go) has only the addresses that gave no connection. A gives one and is not in recovery, so every new connection goes there, whatever its transactions end in.

**Test.** `gateway-stays-at-deposed-primary.mjs`, for `test/open/run`.

State: open
