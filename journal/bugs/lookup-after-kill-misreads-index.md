# Just after a kill, a lookup could miss a stored signature

**Found by** a model, when a change made indexes longer and an old test failed. A lookup that waited for the index of a file with more than a few stamps found nothing there, or counted as unread.

**Cause.** It took the whole fresh index for its hash table, with the lists that follow, and so looked in the wrong bucket.

**Fix.** It uses the size of the buckets, as other lookups do.

**Cost.** None.

**Test.** `TestALookupThatWaitsForTheIndexOfManyStampsFindsItsResult` in `internal/party/results`.

State: fixed
