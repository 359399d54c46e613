# A file of jobs is late on a disk that syncs in 20 ms

**Found by** a model tester, on real processes.

Four callers had a median of 390 ms with release 0.7.0, and 137 with 0.6.0. It was 256 ms with 0.8.0, and 283 once [a signature's commit was witnessed](../job-outcomes.md). It then fell to 255. Those are one run each, on quiet cores. With [a poll before the spend](never-signed-misses-unwitnessed-id.md) it is now 272, in two runs.

**Cause.** A job takes two commits, and waits for part of another. Each has four syncs: two of SQLite's journal, one of the file, and one to clear the journal. A fifth, of the directory, has gone. The next commit now also waits a quarter of the last one's time, up to 16 ms, so that the jobs which that one began can end in it.

No order of commits mends it. A job that just misses one takes three, which is 240 ms before it is signed or witnessed. An eighth gave 255 without that poll, and 346 with it, since jobs then missed a second commit. A quarter with no cap gave 285, and a third 305. After a large commit it stays an eighth, or an overloaded file does a tenth less.

**To try.** None of these was built. By count, three syncs would bring the median to about 220 ms and leave the slowest jobs late, so only the last two would mend it.

| Option | Syncs | Catch |
|---|---|---|
| `synchronous = NORMAL` | 3 | The journal's checksum covers one byte in 200, and no page number. A power cut could have a torn page rolled back into a sound file. |
| That, on a journal that is overwritten after each commit, so that a torn page shows | 3 | The overwriting must follow the commit's last sync, and so needs one of its own. |
| That, on a journal that is truncated after each commit | 3 | Two of them then commit the file system's own journal too, so a real disk may flush more often than now. |
| SQLite's write-ahead log, emptied after each commit | 3 | Truncating it costs the file system's own commit, unless its header is cleared instead. An idle `sqlite3` keeps a lock in that mode, so gateways would need its shared memory, with another file's owner and mode to keep right. This is the likeliest. |
| A log of new pages, of our own | 2 | `sqlite3` would not replay it, so a `VACUUM` after a crash could lose jobs. |
| A log of jobs, merged now and then | 1 | The file alone would lack the latest jobs. Only this would also cut the 30 KB that a random name writes. |

**Test.** `TestACommitTakesFewSyncs` in `internal/node/jobs/store`.

State: open
