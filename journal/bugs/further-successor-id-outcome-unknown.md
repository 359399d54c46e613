# After a rescue, a signed ID got `outcome_unknown` at a coordinator that was a moment behind

**Found by** a model tester (answers and jobs).

**How it showed.** The further successor's cells count from 200. A coordinator without its manifest told callers to sign 20 of 20 IDs again.

**Cause.** The router asked the parties whether there is a successor only for a cell in the very next hundred.

**Fix.** It asks for any cell beyond its own epoch's first hundred.

**Test.** `TestAnIDOfAnEpochThatIsOutOfReachGetsRetry` in internal/coordinator/router.

State: fixed
