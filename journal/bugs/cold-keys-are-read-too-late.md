# With a cold cache, a party read keys only after their requests had been refused

**Found by** a model, reading the code behind [runs with ten million keys](../keys-on-disk.md#ten-million-keys-at-the-peak).

**How it showed.** From a cold cache, 43 to 49% of the peak was in time, and 11 to 25% by label. In a test that asks twice as much as the disk can do, no search at all was in time.

**Cause.** Up to 4,096 searches of the index waited in order, while a batch waits for its keys for 200 ms. Once the line was longer than that, the disk worked only for batches that had been refused. Searches for labels stood in the same line, and no window holds those back.

**Fix.** The keys of requests have a line of their own. In both lines the newest go first once the oldest has waited for 100 ms, and a search that has waited for a second is given up if more keep coming. The party then says that it did not look.

**Cost.** Up to 16 more reads are under way at once. A disk that cannot make the peak's reads still means refusals until the cache is warm. The runs with ten million keys have not been repeated, so we do not know how much of their miss this explains.

**Test.** `TestAFloodOfSearchesIsServedInTimeAsFarAsTheDiskAllows` and `TestAFloodOfLabelsKeepsNoBatchFromItsKeys` in `internal/keys/store`.

State: fixed
