# After a clock had gone back, `jobs accept-loss` did not bring jobs back

**Found by** a model, reading the code.

If an earlier loss had been accepted under a clock that was ahead, every note ranked above the new acceptance, and its gateway stopped the store again.

**Cause.** A file took the bare time for an acceptance. PostgreSQL also passed its own last one, which a restore takes back.

**Fix.** An acceptance follows the clock, the store's last one, and the last in the note of the gateway whose configuration the command is given.

**Cost.** None. If only another gateway has noted a later one, the command must be run with that one's configuration.

**Test.** `TestAnAcceptedLossCountsThoughTheClockHasGoneBack` in `internal/node/jobs/store`. It does not cover PostgreSQL.

State: fixed
