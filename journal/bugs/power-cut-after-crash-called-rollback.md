# A crash and then a power cut raised `rolled_back` for a freeze that never succeeded

**Found by** a model tester.

**Cause.** A start applied records that were never synced, and heartbeats reported their weight.

**Fix.** A start syncs the log, and the party signs no tally of freezes until it has.

**Test.** `TestWhatAStartReadsCountsOnlyOnceItIsSynced` in `internal/party/freezes`, and `TestFreezesThatAreNotSyncedAreInNoTally` in `internal/keys`.

State: fixed
