# After a failed listing, the next restart deleted that run's signatures

**Found by** a model tester (storage).

200 of 200 signatures got `outcome_unknown` when they were 6 s old.

**Cause.** The store takes its age from its files' names. Without them it began at zero, so the next start found the new files older than `retention`.

The fix and the test are those of [the failed listing](unlisted-results-for-good.md).

State: fixed
