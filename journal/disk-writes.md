# What the disk costs

**Stands in part.** Direct writes over zeros now serve [one log](one-log.md), which also replaced the several writers of results. Results are still dropped from the page cache.

## The problem

In a profile at 26,800 signatures a second, sealing, writes and syncs took 0.30 V a signature, against a roofline of 0.03. On separate
machines the one results writer was 91 to 96% busy at 340,000 a second, because each byte went into a fresh page of the page cache.

All figures here are from a 32-core EPYC guest with ext4 (without a journal of its own, which flatters appends) on virtio. Other
work kept it at a load of 15 for the probes and of 65 to 95 for the benchmarks. So compare within a row, and trust CPU over rates.

## The journal: write in place

A probe made 300 synced writes each way, five times in turns. These are medians of its own CPU for one write, in us.

| Way | 400 bytes | 6.5 KB | 26 KB | Verdict |
|---|---|---|---|---|
| Append and sync, as before | 227 | 277 | 285 | |
| `fallocate`, then write | 122 | 274 | 296 | No gain once a write enters a new block, whose extent must be converted |
| Zeros, then cached writes over them | 142 | 146 | 189 | Each write was charged 1 MiB, since the zeros had made one large folio |
| The same, dropping the zeros from the cache | 120 | 167 | 168 | Needs a further sync and a further call |
| Direct append | 137 | 232 | 225 | |
| **Zeros, then direct writes over them** | **119** | **103** | **112** | Chosen |

We expected `fallocate` to do it, and then cached writes to be near enough to spare us alignment. Both guesses were wrong.

`BenchmarkGroup`, with only `Extend` and `Append` exchanged, gave this CPU for a group, in us, in three turns:

| Items in a group | Append | In place |
|---|---|---|
| 1 | 576, 409, 430 | 300, 271, 160 |
| 32 | 817, 646, 675 | 375, 310, 332 |
| 1,000 | 1,316, 1,120, 1,152 | 884, 680, 819 |

The price is that the journal's bytes are written twice, once as zeros. The zeros ride on the write that needs them, for 32 more writes of its size, so
there is no further sync and no further job. Reusing old files would spare them, but stale pages would then look like damage. The
write is followed by `fdatasync` and not opened with `O_DSYNC`, since the harness slows and hangs disks by that call.

The format is the old one with zeros at the end, so nothing migrates. Three things had to change with it:

- **A live export** used to note the size, sync, and read that much. Size now says nothing. It finds the last byte that is not zero, reads up
  to there, and syncs afterwards. Reading straight on could miss a page and then find the next, which would be a gap for good.
- **A power cut** can leave any of a write's sectors, not only a prefix. Only the last group is at risk, because what a write repeats of
  the block before is the same byte for byte. `TestAPowerCutThatTearsAWriteInPlaceCostsThatGroupAlone` tears them at random.
- **A file system that refuses direct writes** gets the same writes through its cache.

## Results: out of the page cache, and several writers

A probe wrote 256 MiB in pieces of 256 KiB, three times. CPU is in ns a byte.

| Way | CPU | Verdict |
|---|---|---|
| Cached, as before | 0.98, 3.66, 2.98 | The first run found pages that had just been freed |
| Dropped after each sync, every 64 MiB | 1.49, 1.44, 1.34 | |
| **Dropped every 2 MiB** | **0.61, 0.83, 0.84** | Chosen, at 4 MiB |
| Direct | 0.70, 0.62, 0.56 | The writer would wait for the disk every 10 ms, and every repeat would be a read from it |

Dropping everything would send repeats to the disk too: 600 a second at each party. So the last 16 MiB of each log stay until it has been
quiet for ten seconds, and details go at once. The sweeper gives the advice, because it starts write-back and can block.

Stamps share no file, so a backlog is dealt out to one more writer for every 2,048 records, up to four. Below about 200,000 a second that is
still one job, and no further wake. One stamp alone still has one writer.

`BenchmarkWriters`, with 250-byte messages in five records of nine, and 2,000,000 records, in three turns:

| Change | Thousands of records a second | CPU for one, in ns |
|---|---|---|
| Neither | 372, 155, 447 | 2,053, 2,941, 2,494 |
| Out of the cache, alone | 521, 163, 591 | 1,959, 2,756, 2,055 |
| Several writers, alone | 594, 321, 663 | 2,219, 3,091, 2,014 |
| Both | 750, 437, 519 | 2,323, 2,638, 2,112 |

## What is left

In two seconds of a party's profile afterwards, at about 10,000 a second on the crowded machine, the results writer had 7.5% and the journal 5%.
Two thirds of the first is small `write` calls, two for each stamp every 10 ms, and nine tenths of the second is its two system calls. Sealing did not show, as GMAC
had not before, so it stays. A longer pause would save most of those calls, but a killed party would lose that much more; it was not tried.

At 300 a second each signature is its own group, and took 319 bytes at each signer against 100. A group names its predecessor, both incarnations, the
lane and four panels of birth, so that it stands alone. Sharing those within a file would save about half, and let one damaged page spoil the rest. That is 4 GB a day, and
we kept the independence. Larger batches at low rates are the real cure.
