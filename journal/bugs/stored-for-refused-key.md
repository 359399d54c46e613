# A stream was told `stored` for signatures that only one party had

**Found by** a model tester (the stream protocol).

Three operators had disabled one of the two keys in a batch. Their parties stored the one signature that the coordinator asked about, and dropped the ten others, which were called stored too.

The sample is gone. A party [acknowledges each row](../stored-before-given.md) that it has synced, and `stored` counts four such words for that very signature.

Test: `TestAPartyAcknowledgesOnlyTheRowsThatItHasSynced` in `internal/party/requests`.

State: fixed
