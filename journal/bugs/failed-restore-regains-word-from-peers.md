# Peers that had copied a stale restore undid a failed one

**Found by** a model tester (backups).

**How it showed.** Every disk was lost, a stale backup was restored, and the whole cluster was started. A second restore at that party was then interrupted, or failed because `--keys` listed keys that the backup lacked. After the next start, 4 of 4 labels got second keys.

**Cause.** The failed restore [withdrew the party's word](restore-keeps-earlier-word.md) that it had every key, and recorded nothing else. Its peers had become whole from the stale restore, so it took that word back from them. Even without that, a threshold of whole parties is enough to call a label free.

**Fix.** The withdrawal also leaves the empty mark `keys/restore-unfinished`, which a restore with no problem removes. A party with the mark is not whole, and refuses to deal for or commit to a free label. Making a key needs every party of the lowest cell, so none is made.

**Cost.** A failed restore in the lowest cell stops the making of keys until [the operator acts](../../docs/operate/backup.md#if-a-restore-fails), even if no key is missing. Data without the mark opens as before, and earlier releases ignore it.

**Limits.** The mark binds only its party. In another cell it does not stop the lowest from making keys, and peers that are whole still answer listings. They go by the stale restore, which [passes for the latest](old-restore-passes-for-latest.md).

**Test.** `TestPeersOfAStaleRestoreDoNotUndoAFailedOne` in `internal/keys` runs both faults and all three ways forward. It gives a second key without the fix.

State: fixed
