# One client's bulk `transit/verify` stopped all signing at its gateway

**Found by** a model tester (clients and connectors).

**How it showed.** With 128 valid calls of 1,024 items under way on two cores, 229 of another client's 235 signatures got `retry`.

**Cause.** Each call verified for 0.1 s on a goroutine of its own, and only its bytes were charged. The coordinator's loop got one share in 129.

**Fix.** Each client has one turn, which a call needs to verify a batch or to decode over 4 KiB. A call that waits for 0.4 s gets 503.

**Cost.** One client verifies batches on one core of a gateway, however many it has.

**Test.** `TestAClientsLargeCallsComputeOneAtATime` in `internal/node/transit`. Under the tester's load, on busy cores, 4 of 222 signatures were then late, and none was refused.

State: fixed
