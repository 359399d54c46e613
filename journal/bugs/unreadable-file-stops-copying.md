# One unreadable file stopped all copying at a party

**Found by** a model tester, on real processes. With one log giving EIO, the party copied nothing and served no peer, and no flag let its disk be replaced.

**Cause.** Copying waited until every part was counted, and a part whose scan fails never was. `--disk lost` counted only for a party that was down.

**Fix.** Such a part counts as empty until a scan succeeds, and lookups in it stay silent. The party copies what it lacks, and serves the rest, but never tells a peer that it has been given everything. It reports the gap, `--disk lost` is honoured, and its drain does not wait for its peers.

**Cost.** After three failed reads in a row, a log's index is given up, so this party does not serve the rows that follow the bad sector until it has copied them.

**Test.** `TestAnUnreadableLogHoldsUpNoOther` in `internal/party/results`, and `TestADiskThatCannotBeReadMayBeGivenUpWhileItsPartyRuns` in `internal/ops/oncall`.

State: fixed
