# A damaged log of freezes is never written anew

**Found by** a model tester.

**Cause.** The lost records were fetched and appended, but the log was compacted only once it had doubled, and if half of it was outdone. So the damage stayed, and every start warned of it.

**Fix.** A log with a new gap, from damage or a failed write, is compacted once the party has caught up, whatever that gains.

**Cost.** Peers and coordinators read that log once more. One that is larger than the table's memory still keeps its gap.

**Test.** `TestADamagedLogIsWrittenAnewOnceItsPeersHaveMadeItWhole` in `internal/party/freezes`.

State: fixed
