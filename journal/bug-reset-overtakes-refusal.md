# A stream that is refused in mid-upload can be reset before it is told why

**Found by** repeating `TestAnOversizedBatchEndsOnlyItsStream`. It showed once in about a thousand runs, at a load average of several hundred.

The caller got `RST_STREAM` with `PROTOCOL_ERROR` in place of `invalid`. Nothing is signed or lost.

**Likely cause,** from reading. A call that has ended is reset once 4 KiB more of its input have come, since gRPC would keep that while its status waits. gRPC ends a call's context just before it queues
the status. If its goroutine loses the core between the two, the reset goes first.

**Not tried,** for lack of time. Allowing more input would loosen the bound on memory, and waiting for the status would let one caller stall a proxy's shared connection.

Test, expected to fail now and then: `TestARefusalIsNotOvertakenByAReset` in `internal/node/apiserver`. The test that found it is unchanged, and can fail in the same way.

State: open
