# Overlapping freezes failed with `IdConflict` in the packages

**Found by** a model tester.

Of 60 workers that froze one shared path at once, up to 8 got that error within a second.

**Cause.** A freeze whose marks were outdated began afresh only five times, with no pause.

**Fix.** It counts as `retry`, as in Go: the batch reads new marks at its next turn, after a pause with jitter.

**Cost.** None.

**Test.** "a freeze begins afresh for as long as others outdate its marks", in both packages.

State: fixed
