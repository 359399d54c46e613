# A job store keeps open and ended jobs apart, in one table with its marks

**Stands,** but every job [now has a twin](job-outcomes.md), and a prune leaves its name. The code is in `internal/node/jobs/store`. It replaces the table and the SQL of [jobs at the gateway](jobs-at-the-gateway.md), and version 2 of [the file](job-file.md).

## The problem

Rule 40 needed marks in the store, and so a migration. Users should migrate once, so the layout also had to allow what comes next: cheap commits, random names with little log, pruning in proportion, listings by key and time, approvals, and a second curve. At `5ab77c87` a transaction was 11 KB of SQL, and `jobs prune` read every row.

## The layouts

`job-layouts.sh` gave each three million ended jobs and a checkpoint, and then 300,000 more in batches of 200, with random names and 60,000 keys. It ran once, on PostgreSQL 15 with checksums and no vacuum, on a busy machine. So the log's figures are exact, and the CPU's rough. The first three rows are two bare statements; the others call the real procedure, and so include its checks and its mark.

| For one job | CPU, µs | Log, bytes |
|---|---|---|
| One table, as before, with no index for listings | 52 | 4,502 |
| One table, with those indexes | 56 | 4,889 |
| 16 partitions by hash | 61 | 3,520 |
| **Open and ended** | 83 | 1,909 |
| The same, with twins | 121 | 2,838 |
| The same, with ended split by time, and no twins | 89 | 1,278 |

We had blamed the index for the log. `pg_waldump` showed that in one table, 3,000 of the 4,500 bytes were images of old heap pages: an unsigned job's row is short, so it fills the gap in some old page. The index's images were 520. Rows of one size exaggerate that. Partitions by hash mend neither.

Open and ended costs more CPU, since it seeks a name among the ended jobs twice, and moves the row. It was chosen because ended rows are written once and need no key over all of them. So they can be split by time later, with no copying, which `TestEndedJobsMayBeSplitByTime` does. Each such part costs every new job two more look-ups, so random names cannot have many.

A job that was denied is an open job. The parties say why when it is looked up, so a column for that was built and taken out again. Keys, paths and signatures are bytes, and those of BIP 340 have the same sizes.

## Other choices

| Question | Chosen | Rival, and why it lost |
|---|---|---|
| Where marks are | In each of the two partitions that have jobs | A table of their own. A restore of the jobs alone would keep every mark, and gateways would need new grants. Built first: a partition of their own, which [had the same fault](bugs/one-old-partition-signs-again.md). Twins everywhere would mend that, for half as much again of the CPU. |
| Which transactions mark the ended partition | All that show a job | Only those that end one. A mark stands for the others that its transaction found, so a reader's must be there too. An idle gateway's check marks only the open partition. |
| Where a mark's number is | In the key | A column with no index, which would leave no dead entry in the large index. A long transaction would have every look-up walk all the old versions. Not measured. |
| A transaction | One `CALL` with binary arrays, which commits and then replies | A function between `BEGIN` and `COMMIT`. Its reply could fill the socket of a paused gateway, with rows locked. |
| Ending a job | An `UPDATE` that moves the row | `DELETE` and `INSERT`, a right that gateways were never asked for. The price is a repeated transaction when two gateways end one job at once. |
| Migration | The old table becomes the ended partition, in one transaction | Copying it, which takes twice the disk. |
| Who migrates PostgreSQL | `jobs migrate`, by the table's owner | The first gateway, whose user may not; or `jobs init`, which deploy scripts run beside old gateways. |
| A server with no checksums | A twin row for each job, and a checksum in each row | Refusing it, which stops every stock server before version 18 until `pg_checksums` has run. A second index, which misses damage to the heap. |
| `accept-loss` | Excuses marks by the store's time | Built first: gateways record each mark that is missing, and the command adopts those. It did nothing with the gateways stopped, and a party that returned late with another mark stopped jobs a second time. |
| `sqlite3` on the file | Check the whole chain, and write the file anew | No checksums on pages. Writes to a damaged page could then destroy its other jobs. |

The file gains a table of ages, for pruning and for listing by time. It has [since](faster-jobs.md) gained one by key. Random names still dirty a page each there.

## The store alone

`BenchmarkJobStore`, on four busy cores, with a witness that takes no time. These are jobs a second, in three runs in turn with `5ab77c87`.

| | Before | Now | With twins |
|---|---|---|---|
| PostgreSQL, one at a time | 106, 100, 96 | 430, 433, 475 | 435, 324, 297 |
| In batches of 200 | 30,500, 27,500, 25,400 | 25,300, 23,500, 27,500 | 21,700, 22,000, 22,200 |
| A file, one at a time | 135, 123, 195 | 180, 165, 169 | |
| In batches | 7,400, 6,800, 7,800 | 6,400, 7,700, 7,400 | |

So batches on a small table are about a tenth slower, and a fifth on a server with no checksums. Through three gateways, 600 single jobs a second took 0.58 cores of PostgreSQL, where they had taken 3.2 to 3.5.

Those figures are from before the marks moved in with the jobs. In two short runs in turn, on busy cores, that took batches from 26,100 and 26,100 to 23,700 and 25,900, and single jobs from 358 and 318 to 270 and 522. So its cost is within the noise there. It leaves a dead row in the ended partition for each transaction, until a vacuum; that was not measured on a large table.

A prune of 250,000 jobs out of 1.5 million took 4.2 and 4.3 s when it deleted by name, and 1.8 and 2.2 s by `ctid`; with twins, 6.6 and 6.8 against 4.4 and 4.1. One that finds nothing to forget among a million takes 50 ms. On cores that were shared, a million jobs took 13 s to migrate in PostgreSQL, twins included, and half a million took 13 s in a file. That file was unchanged after kills at 0.5, 2 and 4 s. The program of `5ab77c87` then refused to prune, make or accept either store.

## Wrong guesses

- That one table is restored as one. `pg_restore` loads each partition by itself, and a small one may come first. So each partition has the identity. That did not show an old dump of one partition, put back by itself, so the marks moved in with the jobs. A `DELETE` of some jobs still passes. So would one old part of the ended jobs, if they were split, since a writer's mark is only in the youngest.
- That renaming a column would shut the earlier release out. Its guard ran first, and would have called the store restored. The identity now has another namespace.
- That a plan for an empty table would use the primary key. It may take any index that begins with the namespace, and keep it. The listings' indexes have conditions that no look-up by name implies.
- That turning sequential scans off would settle a join. PostgreSQL 18 still ended jobs by scanning all the open ones for each, which only a run of the tests on that version showed. The statement now has no join. The table of layouts was measured before that. On version 13 the tests passed but for `REINDEX`, which cannot take a partitioned table there.

## Tests that went with the notes

`TestAServerThatHasStartedAnewWaitsForTheGatewaysThatKnewIt`, `TestAGatewayGivesNoRowThatItCannotNote`, `TestANoteCountsThoughItComesLateOrAnotherStoreWasUsed`, `TestANoteFromABackupVouchesForNoServer` and `TestAnUpdateOfEveryRowStopsJobsUntilItIsAccepted` went, with three planted breaks about notes.

| Was | Is |
|---|---|
| `TestAStoreWhoseFilesAreRestoredWithNoGatewayRunningTakesNoLostJob`, `TestAFileFromABackupTakesNoLostJobWhateverTheNotes`, `TestAnotherGatewaysJobsTakeNoFilePastANote`, `TestAStoreThatIsRestoredWithEveryNoteTakesNoLostJob` | `TestAStoreThatIsRestoredWithItsGatewaysTakesNoLostJob` |
| `TestAnAcceptedLossCountsThoughTheClockHasGoneBack` | `TestAnAcceptedLossExcusesNoLaterOneWhateverTheClockSays` |
| `TestOnlyAServerThatRecoversAtANewAddressIsDoubted` | The same for `sqlstore`, which keeps those guesses |
| `TestAJobWritesNoMoreAfterPruning` allowed two pages | It allows three, for the job's age |
| `TestAcceptingALossKeepsEveryJobThatCanBeRead` had a prune of no job find damage | A prune of that job does, since none reads a young one |
