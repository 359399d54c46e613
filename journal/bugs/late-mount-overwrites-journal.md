# A journal that was mounted late was overwritten

**Found by** a model tester.

**How it showed.** A party started on the empty mount point of `journal/`, and the volume came a moment later. Of the records of 80 shares, an export found 40.

**Cause.** The journal chose its segment's number at its start, and wrote at offset 0 of whatever had that name. Reading showed a second way: if the volume came after the first write, that write failed, and the repair replaced the volume's next segment.

**Fix.** `Extend` writes over nothing but zeros. A repair lists the directory again, goes on after the last segment, and raises `storage_damaged`.

The party keeps its own chain, so the audit shows two branches. Taking up the volume's chain was turned down: a group whose write failed must be written again unchanged, and the party has by then told its peers the shorter length.

**Tests.** `TestAVolumeThatIsMountedLateKeepsItsRecords` in `internal/party/journal`, and `TestExtendWritesOverNoDataThatItDidNotWrite` in `internal/host/disk`.

State: fixed
