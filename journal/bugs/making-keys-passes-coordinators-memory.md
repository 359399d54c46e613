# Making 6,000 keys took a coordinator of 192 MiB to 250

**Found by** [a run with 300 gateways](../runs/limits-of-0.9.0.md#300-gateways), in which only the one that had made the keys passed its `memory`. A model also found it with calls that their client gives up.

**Cause.** A coordinator let 20 MiB of dealings be under way whatever its size, and each is copied for six links. A profile had 130 MB in the links' buffers, and 30 MB in the labels of calls that waited.

**Fix.** Below 1 GiB, the keys under way and the labels that may wait follow `memory`. The least has room for one call of 1,000, and about 40 more that wait.

**Test.** `TestKeysAreMadeWithinTheCoordinatorsMemory` and `TestTheLeastMemoryHasRoomForTheLargestRun` in `internal/coordinator/desk`. On real processes, twenty callers that kept asking for 1,000 keys took it to 257 MiB before, and to 160 after.

**Cost.** A coordinator of 192 MiB serves one call of 1,000 keys at a time, where it served five. That slows the making of keys in bulk most where the parties are far apart, and was not timed. From 1 GiB nothing changes.

State: fixed
