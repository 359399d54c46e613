# `short_retention` stayed on after `results_quota` was raised

**Found by** a model tester (operators' tools).

**Cause.** It was raised for as long as any signature that had gone early would still have been kept, which is up to a day.

**Fix.** It is raised when signatures go early, and while the store stays over three quarters full after that. `KEEPS` still shows how far back the store is whole.

**Test.** `TestShortRetentionEndsOnceThereIsRoom`.

State: fixed
