# One log for the journal and the results of all stamps

**Stands.** The code is in `internal/party/wal`.

## The problem

Rule 30 has a party sync a signature before it acknowledges it. Each stamp had its own files, so a signer made about 500 syncs a second with seven coordinators, and more with more. Results and journal took 0.42 V a signature at the peak, and 5.6 V at 1,000 a second. A day with 100 coordinators left 1.3 million files, and a start took 24 s to list them.

A throwaway build with one log saved 9% of the CPU, but had no recovery, deletion or quota.

## Where the shared write goes

These rivals were argued, not built.

| Option | Verdict |
|---|---|
| One file of results for all stamps, and the journal apart | It is half of what we did. Under a cap of 170, each would get 80 syncs a second, and a signature could wait 12 ms twice. |
| Results ride in the journal's own files | The least code. But the journal would double, and keep signatures until an export, whatever their retention. |
| A log in front of the files for each stamp | No new format for results. But each checkpoint would sync two files for each coordinator, and the 1.3 million files would stay. |
| Rows in the log, sorted by stamp and sealed again behind it | Full pages at any load. But each row is sealed twice, and a replay must work out which rows a file already has. |
| **A log of bytes for named files, in front of the journal and of one file for all stamps** | Kept. A page is sealed once, for its final place. A replay writes the same bytes again, so it can be cut short any number of times. |

[Stored formats](../docs/reference/configuration.md#a-partys-data-directory) has the layout. Nothing migrates: the journal's format is unchanged, and older files of results are read until they expire.

Keys and messages do not pass through the log. They are three quarters of the bytes, and were never promised to outlast a power cut.

## What went, and what came

The eight writers of results went, with their dealing of stamps and their lists of waiters for each. So did the journal's own retry of a failed write, and its second view of its files.

- **Shared files need shared deletion.** One open stamp keeps a whole file. `TestStampsCloseEarlyRatherThanFillTheDisk` wants a light user's stamp to stay open under another's flood, so stamps with under 1/1024 of the room have files of their own.
- **A file's name no longer tells its stamps.** Its index does, and lookups wait at a start until those are read. The index also lists each stamp's pages, for copying to a new disk.
- **An export reads the log.** It does so twice, since one pass over several files can miss a record and then find a later one.

## When a commit begins

A claim starts one at once. Results wait for the end of the loop's turn, and those that nobody waits for ride along with the next.

That alone lets a fast disk sync for every message. So at full load commits are 6.7 ms apart on average, with a credit of three, of which the last is kept for claims. The spacing shrinks with the square of the load, so callers that wait for each answer meet none.

On a slow disk up to eight commits overlap, which [smooths the answers](bugs/second-sync-slows-slow-disks.md). They end in order, since a file can have no gap. We thought of having each carry all the bytes before it, so that any could end the others. That would suit the simulator, whose syncs are independent, and would multiply the load on a real disk that is short of bandwidth.

## Measurements

The machine was crowded throughout, with V at 105 to 120 us. The clusters ran `peak.json --connections 1` for 15 s on a real disk, with fewer keys and a smaller pool.

| Run | Before | After |
|---|---|---|
| 1,000 a second on 8 cores, once. The log alone, with no spacing. | 518 syncs a second at a signer; 1,180 us at the parties; p99 32 ms | 256; 1,048 us; 27 ms |
| The peak on 16 cores, twice in turns | 420 and 412 syncs, without those of directories | 169 and 168, with them |

The second row's later build has other speed work too, so it says nothing of the log's own CPU. We did not get a quiet run for that. With 1, 8 and 120 coordinators, the cap is shown on a simulated clock, by `TestThePeakTakesUnder170SyncsASecond`.

| Change, by itself | Result |
|---|---|
| One file for all stamps (`BenchmarkStart`) | A day's stamps of 100 coordinators open in 2.3 s on one thread, from files in memory. That allocates 280 MB, so memory still grew with the stamps, [until they were shelved](closed-stamps.md). |
| A stamp's rows are hashed as a product of linear factors modulo 2^61 - 1, in place of one SHA-256 and six AES blocks (`BenchmarkTally`) | 474 ns a row against 1,066, each the best of four noisy runs. Kept. |
| Tell the kernel not to read ahead (`BenchmarkOldID`) | A cold lookup reads 11.7 KB at a party either way. Dropped. |

The price is bytes. By our count a signer writes about 930 for a signature where it wrote 640, since the log's are written twice, first as zeros. Reusing its files would save 200.

## Mistakes

- A start took a missing file of results for a deleted one, and dropped what the log had for it. A model tester killed all parties and started them once before their volumes of results were mounted: 93 of 1,140 signatures were lost. We had seen the case, and counted on the peers. It took [three fixes](missed-mounts.md).
- The search for a free slot copied buffers that a job was filling. Only the race detector on real processes showed it, since no test with real threads had a disk slow enough for commits to overlap. One now has.
- The first replay found its end in one pass. A record that a checkpoint had left, whose predecessor it had deleted, then hid all later ones. Seed 62 of `TestNoAccidentShortensOrBranchesTheChain` came back with 26 claims of 34.
- A volume that is mounted late may hold a segment in its log alone. The party took that segment's number for its own, so it now skips a million numbers.
- Two seeds of `flood-full-links` missed their bar, and we blamed the spacing. They missed as often without it. Over 20 seeds, that case had a mean of 29,226 with the log, and three misses. Without the log it had 29,047, and two.
