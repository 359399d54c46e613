# An oversized batch on a stream sometimes got gRPC's own error

**Found by** repeating `TestAnOversizedBatchEndsOnlyItsStream`, which failed 8 of 300 times.

**Cause.** The refusal reached the stream through its context, and so through another goroutine. A step that came first read the batch, and gRPC then ended the stream with `ResourceExhausted` and no code of ours.

**Fix.** A stream looks for a refusal before each read. The same test then failed none of 600 times.

Test: `TestAStreamThatWasRefusedIsReadNoFurther` in `internal/node/apiserver/connections`.

State: fixed
