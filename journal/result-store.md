# The result store

## The problem

Rule 14 has every party keep every signature, so whatever one record costs is paid seven times a signature, out of a
budget of 100 us (2 V) for everything. The load on one party is 30,000 to 100,000 records a second, in puts of 1 to
1,000; four in seven carry a message of about 250 bytes; 2% are read back within a second. While a stamp is open the
party must also know, from memory alone, which of its names have a result: ten minutes at peak is 18 million names, in a
process limited to 1.5 GiB.

The data is unusually easy. A record is written once and never changed, is looked up only by stamp and name, expires in
the order it came, and may be lost: six other parties have it, and a coordinator verifies whatever it is given.

## Options measured

The comparison is the module `bench/stores` at commit `c60866e`, since removed. Each store ran on ext4 on a 32-core Xeon
with V = 50 us and `GOMAXPROCS=4`, once for each row, while other work used a few cores. CPU is user plus system time of
the process, including the load generator (0.11 to 0.17 us) but not the kernel's own write-back threads. Pebble v2.1.7
had 64 MiB memtables, Bloom filters and no compression; bbolt v1.5.0 had a bucket for each stamp. Neither synced its
writes, and neither had to answer "has this name a result?"; ours did both. They seal each record alone.

| Store | Records in a put | CPU, us a record | Bytes written a record | Reopen | CPU to read an old record, us |
|---|---|---|---|---|---|
| ours | 1 | 1.29 | 306 | 1 ms | 12.8 |
| ours | 64 | 1.26 | 305 | 0.6 ms | 15.6 |
| ours | 1,000 | 0.92 | 305 | 0.6 ms | 13.0 |
| pebble | 1 | 6.13 | 817 | 503 ms | 22.2 |
| pebble | 64 | 5.98 | 986 | 245 ms | 17.5 |
| pebble | 1,000 | 5.15 | 1,066 | 314 ms | 27.4 |
| bbolt | 1 | 34.56 | 20,902 | 24 ms | 3.1 |
| bbolt | 64 | 17.25 | 6,537 | 109 ms | 3.5 |
| bbolt | 1,000 | 9.45 | 3,867 | 119 ms | 4.6 |

Runs stored 3.2 million records (bbolt 640,000), and a fifth of that with puts of 1. Nothing was deleted, which favours
the libraries: for us deleting is removing a file.

Times seven, pebble would take 36 to 43 us of the 100, and bbolt 66 to 242. Both pay to keep random keys sorted, which
we never need. bbolt reads four times as fast as we do, but reads are one operation in fifty. That is why this is one of
the few places where we wrote our own rather than take a library.

## What was built

A stamp's records go to logs (parts) of sealed pages. A part gets a hash index on disk when it is finished: when the
stamp closes, at 128 MiB, or at an age that starts at ten seconds and doubles. Open stamps map each name to its page in
memory. Quota and retention delete whole parts.

**One log for all stamps** was considered and not built. It makes fewer write calls when many stamps are active at
once, but a stamp's names would lie in any of the segments written during its ten minutes, so a miss would cost dozens of
index reads. With files for each stamp, the file names are the top level of the index, and start-up reads no file.

**Page size and write pause**, with puts of 64 (median of three runs of 1.92 million):

| Pause between writes | Page | CPU, us a record | Read, us |
|---|---|---|---|
| 2 ms | 3 KiB | 1.13 | 15.0 |
| **10 ms** | **3 KiB** | **0.98** | 13.1 |
| 10 ms | 1 KiB | 1.03 | 11.7 |
| 10 ms | 16 KiB | 1.23 | 28.6 |

The first table was made with the 2 ms pause. An idle writer does not pause; a busy one can lose 10 ms of results if the
process is killed, and serves them from memory meanwhile.

**Names in memory** (`BenchmarkNames`: 18 million names, each checked and then added):

| Table | Names in each | Bytes a name | ns a name | 1,000 adds: p99.9, worst |
|---|---|---|---|---|
| ours | 60,000 | 15.4 | 114 | 0.8 ms, 1.5 ms |
| Go's `map[uint64]uint32` | 60,000 | 37.7 | 97 | 0.8 ms, 1.6 ms |
| ours | 18 million | 16.8 | 338 | 1.4 ms, 5.7 ms |
| Go's `map[uint64]uint32` | 18 million | 33.7 | 274 | 1.1 ms, 1.8 ms |

The map is a little faster and would take 610 to 680 MB, where ours takes 280 to 300. Ours has 12-byte slots, grows by a
fifth at a time, and keeps its runs in key order so that growing is one pass.

**After a crash**, the first read of a part without an index waits for its rebuild: 178 ms for the largest possible part
(`BenchmarkFirstGetAfterCrash`, on a disk in memory). A damaged index is rebuilt the same way, so only damage to a log
loses anything, and then only that page.

## Wrong guesses and misses

- The aim was 0.6 us a record, and it is missed: about 0.85 on ext4 once the generator is taken off. In a profile on
  tmpfs, HMAC-SHA256 took 24% (it runs at 1.4 GB/s here, not the 2 that was assumed), system calls 19%, the name table
  10% and AES 8%. Going much lower needs a faster MAC, or fewer bytes: half of them are messages.
- A write call every 2 ms looked free. On ext4 it cost 0.15 us a record.
- Larger pages looked cheaper, since there are fewer seals. Reading back 2% makes 16 KiB the worst size tried.
- The first draft freed a table's index at `Close` and searched its unwritten records one by one. With a stuck disk
  that is a 64 MiB search inside a step, for each query. The index now stays until the records are written or given up.
