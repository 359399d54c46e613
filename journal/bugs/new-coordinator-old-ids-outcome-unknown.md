# A coordinator that only the successor lists answered old IDs with `outcome_unknown`

**Found by** a model tester (answers and jobs).

**How it showed.** It was added before the retirement, and told callers to sign 20 of 20 signed IDs again.

**Cause.** The router left out an epoch that does not list it, and took that epoch's cells for ones that had gone.

**Fix.** It answers `retry` for them, so that callers go on to a coordinator that can ask.

**Test.** `TestAnIDOfAnEpochThatIsOutOfReachGetsRetry` in internal/coordinator/router.

State: fixed
