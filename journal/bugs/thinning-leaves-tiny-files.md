# A flood left two tiny files for each that was thinned

**Found by** a model, reading the fix for [floods](flood-shortens-retention.md).

A flood beside one small client ends a file whenever it has written a thirty-second of the room. Each remainder kept a log, an index and a kilobyte of memory for the whole retention, so their number grew with the flood's rate.

**Cause.** Thinning made one file from one.

**Fix.** A remainder of under 64 KiB is taken into the next, within half a minute. The new file's name says how far back it reaches, so a start after a crash drops what it replaced.

**Cost.** Those signatures last up to half a minute longer, and are written again with each merger.

**Test.** `TestThinningLeavesFewFiles` and `TestACrashBetweenTwoEditionsLosesNothing` in `internal/party/results`.

State: fixed
