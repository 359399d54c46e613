# Closed stamps are catalogued on disk

**Stands.** The code is in `internal/party/results`.

## The problem

A coordinator opens a stamp every 20 s, so a day of a hundred has 432,000. A party kept each one's place and tally in memory, and a start read the end of every index to learn them. A stamp is a hash, and says nothing of when it was made.

## Options

All but the last were argued, not built.

| Option | Verdict |
|---|---|
| Put a time in the stamp | It changes every request ID, and trusts a coordinator's clock. |
| Four bytes in memory for each stamp, or a Bloom filter for each file | A thirtieth of the memory, but it still grows, and a start still reads every index. |
| One table on disk for each hour | A lookup would read 24 of them. |
| **A hash table on disk from stamp to file, which is written again as it grows** | Kept. A lookup reads one bucket more for each half million entries. The table's code is that of the indexes. |

A catalogue names each file with its size, and covers only those that still fit. So one that is lost, old or damaged hides nothing: the rest are read as before, which takes the old memory for a moment. One that cannot be read just now makes the party say that it did not look.

The copying compared tallies within a step. It now recalls a page of stamps from disk first, and drops those that are equal at once. Left for later, they could have fallen out of memory, and looked like stamps to fetch whole.

## Measurements

`BenchmarkStart` has a day's 2,880 files, in the kernel's memory. These are means of three starts, on one thread.

| Coordinators | Before | After |
|---|---|---|
| 2 | 120 ms, 4.0 MB | 65 ms, 1.9 MB |
| 100 | 645 ms, 134 MB | 70 ms, 1.8 MB |

Up to 8,192 closed sections wait in memory, which is 3 MB more. The simulator's runs never close so many, so we ran 100 seeds once with that limit at one. None failed.

## What is left

Copies from peers still have two files for each stamp, and stay in memory. So a party whose disk was replaced pays for each stamp until those expire. Sharing their files needs a new rule for their expiry, since each stamp's copies last as long as the latest that any peer gave.
