# A job store whose files were put back signed its latest jobs again

**Found by** a model, while fixing [the asynchronous failover](job-lost-by-asynchronous-failover.md).

A snapshot of PostgreSQL's disk, or an earlier copy of the file, took the store's place while no gateway ran. The jobs since then were new again.

**Cause.** Such a store is byte for byte one that lost power at that moment. Only a witness elsewhere can tell, and gateways kept nothing across a restart. A running one compared transaction IDs, which other users of the server could take past its own.

**Fix.** Each gateway syncs the store's last commit to a note of its own before it uses a row, even one that it only read. In PostgreSQL it counts its own commits, in rows that nobody else advances. An idle gateway commits once a second, so its note is fresh and it finds a loss unasked. After the server starts, jobs wait for a gateway with a note, and up to two seconds for the others. [A restore with no such witness](job-store-restored-with-no-witness.md) still passes.

| Option | Verdict, by argument |
|---|---|
| Note the transaction ID or the place in the log | Any other writer takes a restored server past it. |
| One count for all gateways, or for each | Transactions would take turns to commit, so each connection has its own. |
| Keep a gateway's count in a column | During a long dump, each transaction would walk all the row's versions. So it is in the key. |
| Let the note replace the mark's timeline, addresses and `xmin` | Those still catch a loss when the gateway died with the primary, and are all that `sqlstore` has. They stay, with their false alarms. |

**Cost.** A gateway needs a file that it may write, or its jobs get `retry`. Each transaction has one more sync. In PostgreSQL a read commits too. After a restart of the server, jobs wait up to two seconds. In three alternating runs of `BenchmarkJobStore` on a busy shared machine, a lone job spent 9 to 11 ms in PostgreSQL where it had spent 4 to 7, and batches ran at 25,000 to 27,000 jobs a second against 24,000 to 33,000. The file took 1,900 to 8,300 against 6,000 to 9,600.

**Test.** In `test/interop`: `TestAStoreWhoseFilesAreRestoredWithNoGatewayRunningTakesNoLostJob`, `TestAnIdleGatewayStopsAStoreThatHasGoneBack`, `TestAServerThatHasStartedAnewWaitsForTheGatewaysThatKnewIt` and `TestAGatewayGivesNoRowThatItCannotNote`.

State: fixed
