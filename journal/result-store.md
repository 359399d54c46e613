# The result store

**Stands in part.** Results are still in logs of our own, in `internal/party/results`. All stamps now share [one file](one-log.md), and a row has [a handle](copying-signatures.md).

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
stamp closes, at 128 MiB, or after 30 s. Open stamps map each name to its page in
memory. Quota and retention delete whole files.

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

## Version 2: signatures apart from their details

At the peak the first version kept signatures for six to ten minutes, not a day. Its quota was a fixed 4 GiB, a message
lay in the same page as its signature, and it deleted the oldest part even while that part's stamp was open. A signer
stored 412 bytes of results and 125 of journal for each signature; with the message left out, 286.

| Option | Bytes that must last | Why not, or why |
|---|---|---|
| Rewrite old logs without their messages | 161 | Every record is written twice, when the disk is fullest. Not built. |
| A result points into the journal for key and hash | about 90 | Three of seven parties have no journal record, and the journal could not go after an export. Not built. |
| Keep the key with the signature | about 128 | With the journal that is over 220 for a UUID name. Not built. |
| **A row of name, request fingerprint and signature; the rest in files beside it** | **95** | Dropping is deleting a file. |

The row needs no key because a retry brings its own: the party compares 12 bytes of a keyed hash of the statement, and the
coordinator verifies the signature. A lookup cannot be verified without the message, so it gets `message_dropped`. The
two stores no longer repeat each other for long: the journal alone keeps key and hash, the store alone the signature.
Measured on `example-peak` for 20 s: 85 bytes of log, 10 of index (computed; the stamps were still open) and 85 of
journal, so 180. A UUID name makes it about 206.

Messages over 2 KiB have a third file, and whichever kind of details is larger loses its oldest. An account for each
client would be fairer among small messages, but needs a file for each client and stamp. A client that floods with small
ones can still shorten others' lookups, though never their signatures' life by more than its own signatures take.

Strictly "details first" would leave a full store with none, even of the last second, and a disputed result needs its
details. So they keep a sixteenth.

**Sizing.** A fixed share of the volume fails when several parties use it, and "all that is free" starves whoever starts
last. Each party instead takes nine tenths of what it has plus what is free, as switches share packet buffers (Choudhury
and Hahne's dynamic threshold). N parties settle on 9/(9N+1) each, with no configuration. Taken alone, that rule lets a
runaway log file delete every record, so below 1 GiB a party stands aside instead.

**Age** was read from file times at start, so one boot with a wrong clock deleted everything. Capping the step, or using
differences between file times, fails when the clock jumps between two parts. The store now counts its own running time,
in the names of its files. Time spent down does not count.

**Memory.** A closed stamp costs 356 bytes, so a day of seven coordinators' stamps is 11 MB. Its index stays on disk.

**CPU** hardly moved. `BenchmarkStore` on tmpfs, on a busy machine, user and system time for a record with the
generator, three runs each:

| Records in a put | Version 1 | Version 2 |
|---|---|---|
| 32 | 1.04 to 1.08 us | 0.98 to 1.17 us |
| 1,000 | 1.15 to 1.24 us | 1.08 to 1.18 us |

Those runs had the same heap limit. With the default collector version 2 measured 0 to 45% more, partly because the old
benchmark closed no table and so collected seldom, and partly because a record in memory grew from 176 bytes to 232. The
first draft took 1.4 to 2.2 us against 1.15 to 1.27: every retry read a 10 KB page of details that it did not need.

## Wrong guesses and misses

- A party that stops for want of room was expected to stop growing. It still sits in stamps and is sent what others
  sign, so it now leaves those results to their signers.
- The aim was 0.6 us a record, and it is missed: about 0.85 on ext4 once the generator is taken off. In a profile on
  tmpfs, HMAC-SHA256 took 24% (it runs at 1.4 GB/s here, not the 2 that was assumed), system calls 19%, the name table
  10% and AES 8%. Going much lower needs a faster MAC, or fewer bytes: half of them are messages.
- A write call every 2 ms looked free. On ext4 it cost 0.15 us a record.
- Larger pages looked cheaper, since there are fewer seals. Reading back 2% makes 16 KiB the worst size tried.
- The first draft freed a table's index at `Close` and searched its unwritten records one by one. With a stuck disk
  that is a 64 MiB search inside a step, for each query. The index now stays until the records are written or given up.
