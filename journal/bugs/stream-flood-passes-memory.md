# One client's flood on many streams takes a small coordinator past its `memory`

**Found by** a model tester, at 0.8.0: 1,800 streams took a coordinator of 192 MiB, on one core, to between 235 and 363.

**Cause.** A heap profile near a peak of 324 MiB had 97 MB of gRPC's frames, 68 of answers for calls that were turned away, and 33 of calls that were taken. The first two share an account of 24 MiB.

**Mended.** A call that is turned away now keeps 16 bytes in place of a whole answer. One run then peaked at 235 MiB.

**Left.** The frames. Without gRPC's pool, which rounds them up, they still took 104 MB and the peak was 227, so that change was dropped. They may be garbage that a starved collector has yet to free, or input of streams that have been evicted, and so are no longer charged. That was not traced.

**Test**, expected to fail: `test/open/testdata/campaign/stream-flood-passes-memory.mjs`.

State: open
