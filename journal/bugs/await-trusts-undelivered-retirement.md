# `policy await` left the old epoch out once a retirement was signed

**Found by** a model tester (backups, cells and successions).

**How it showed.** The new parties had the retirement, and no coordinator did. All new operators disabled a key, and `await` said that this withstood three hosts. The key then signed ten of ten messages under an old stamp.

**Cause.** The command took a signed retirement for a delivered one. Only coordinators show it to the old parties.

**Fix.** It fails while the coordinator still serves an epoch that the manifest retires.

**Test.** `TestARetirementThatNoCoordinatorHasExcusesNoEpoch` in test/e2e.

State: fixed
