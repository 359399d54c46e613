# After a restore, an old thaw ends a later freeze by a slow clock

**Found by** the model that fixed [an earlier bug](restore-thaws-later-freeze.md).

A key is frozen and thawed after a backup, which is then restored. The key is frozen again, by a clock that reads earlier than the first freeze's did. An old disk or a later backup brings the thaw back, and that ends the new freeze.

**Cause.** The highest mark wins. The restored parties have forgotten the old mark, so only the clock can put the new one above it.

**To try.** Have each freeze name its predecessor, and keep every branch. The earlier page gives the costs of that.

**Test.** `TestAFreezeByASlowClockOutlastsAThawFromBeforeARestore` in internal/trust/freeze.

State: open
