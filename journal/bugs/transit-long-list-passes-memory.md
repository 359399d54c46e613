# Transit decoded a long list before it counted it, and the gateway outgrew `memory`

**Found by** a model tester (clients and connectors).

**How it showed.** A token's holder sent 100 calls at once, each with 250,000 items. All got 400, but a gateway limited to 512 MiB reached 1,040, and another client's signing stopped.

**Cause.** Each call took 20 MB and 0.2 s to decode, and was charged only for its 0.5 MB.

**Fix.** The values of a body are counted first, wherever they stand, and the count ends at ten for each item that a batch may have. A client's large calls also [take turns](transit-verify-starves-signing.md).

**Test.** `TestALongListIsRefusedBeforeItIsDecoded` in `internal/node/transit`. Under the tester's load the gateway then peaked at 232 MiB, and none of 98 signatures was late.

State: fixed
