# With the fourth party 440 ms away, no listing of jobs ended

**Found by** a model tester, on real processes. Each of 20 tries got `retry`.

**Cause.** A page took two trips to the parties in turn, within 880 ms: a poll before it was read, and their word on its keys.

**Fix.** The page is read from a copy that has a new mark, and that mark is settled beside the question about keys. Any copy with that mark has every job that had ended before it.

**Test.** `TestAListingEndsThoughACallHasTimeForOnlyOneTrip` in `internal/node/jobs`.

**Cost.** None.

State: fixed
