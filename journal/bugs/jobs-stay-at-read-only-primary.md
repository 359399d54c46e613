# After a switchover, gateways stayed with the old primary if it was made read-only

**Found by** a model tester.

**Cause.** A gateway asked a host only whether it was in recovery, and left it only for some errors.

**Fix.** It asks for a host that takes writes, and tries the others first after any failure.

**Test.** `TestAGatewayLeavesAPrimaryThatWasMadeReadOnly` in `test/interop`.

State: fixed
