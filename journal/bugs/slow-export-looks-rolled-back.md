# An export that the quota outran was reported as `rolled-back`

**Found by** a model tester (the audit).

A copy that was held up ended at 37 groups, after an export with 52.

**Cause.** The export skipped each file that had gone since its listing, the last one too.

**Fix.** It opens the two newest files before it reads any, so it ends no earlier than the journal did when it began. What went in between is a gap. Listing again was the other choice, but an exporter that is slower than the party would never finish.

**Test.** `TestAnExportThatTheQuotaOutrunsIsNoRollback`.

State: fixed
