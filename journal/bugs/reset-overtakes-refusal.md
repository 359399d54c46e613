# A stream that was refused in mid-upload could be reset before it was told why

**Found by** repeating `TestAnOversizedBatchEndsOnlyItsStream`. It showed once in about a thousand runs, at a load average of several hundred.

**How it showed.** The caller got `RST_STREAM` with `PROTOCOL_ERROR` in place of `invalid`. Nothing was signed or lost.

**Cause.** A call that had ended was reset once 4 KiB more of its input had come, since gRPC would keep that while its status waits. A reset drops a status that has not been written yet.

**Fix.** The meter readdresses that input to a stream that does not exist, so gRPC drops it and the reset is not needed to bound memory. A call is now reset early only if its peer has sent
1 MiB more, which is two of the largest requests, and its status has waited for a second.

**Cost.** None.

**Tests.** `TestARefusalOutlastsTheUploadThatItEnds` in `internal/node/apiserver` holds the status back with a shut window, and fails without the fix. `TestGRPCIsNotGivenInputForACallThatHasEnded` checks the bound on memory.

State: fixed
