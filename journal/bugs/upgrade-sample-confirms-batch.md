# During an upgrade from 0.3.0, the SDK could be told that signatures were stored when they were not

**Found by** reading, when [custody](../custody.md) was built.

**Cause.** A coordinator asked the parties about one signature of a batch. With nodes of 0.3.0 in the cluster, that one could have reached them by another way, and it then spoke for the rest.

**Fix.** [The sample is gone](stored-for-refused-key.md), and a party acknowledges each row that it has synced. This release shares no wire version with 0.3.0 or 0.4.0, so no new coordinator takes an old party's word. Until its nodes are upgraded, the old half has its own release's faults.

**Test.** `TestAPartyAcknowledgesOnlyTheRowsThatItHasSynced` in `internal/party/requests`. The mixed case itself was never reproduced.

State: fixed
