# `doctor` failed while the first listed host was a deposed primary

**Found by** a model, while fixing [that for gateways](gateway-stays-at-deposed-primary.md).

The gateway signed jobs at the second host meanwhile.

**Cause.** The check made one transaction, and a host is passed over only for the next.

**Fix.** It goes on until a host will do, or one comes round again.

**Cost.** A lone host that hangs is tried twice. `doctor` no longer names a deposed host that the gateway does not need.

**Test.** `TestAGatewayLeavesAHostThatLacksItsJobs` in `test/interop`.

State: fixed
