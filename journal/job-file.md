# The file of jobs is SQLite's, with a chain of its own

**Stands.** [Version 3](job-store-layout.md) adds marks and ages, and lets `sqlite3` be used on it.

## The problem

Model testers made the bbolt file [forget jobs](bugs/damaged-name-in-job-file-signs-again.md), [undo a cancel](bugs/file-store-trusts-failed-sync.md), [kill its gateway](bugs/damaged-job-file-kills-gateway.md) and [slow down for good](bugs/prune-makes-file-store-slow.md). bbolt checks no page, and reads all its free pages whenever it is opened.

## The options

| Option | Outcome |
|---|---|
| More checks around bbolt | One round of them had left these bits, and none would mend pruning. Argued. |
| A copy-on-write tree of our own, with each page's checksum in its parent | It would need no journal, and two syncs. But it is a storage engine to prove and to keep. Not built. |
| SQLite with a write-ahead log | One sync. But recovery ends at a damaged frame without an error, and the library checks only the main file's pages. Jobs would also rest in two files. Not built. |
| SQLite with a rollback journal, through `ncruces/go-sqlite3` | Chosen. It is translated to Go ahead of time, and runs nothing at a process's start. |

## Wrong guesses

That the library's checksums would be enough. It has these gaps:

| Gap | What covers it |
|---|---|
| One byte of the header turns the checksums off. | Each transaction checks that byte. |
| A new file's pages get no sum until its header is written. Small tests passed, and a migration of 200,000 jobs on real processes did not. | The empty table is committed first. |
| A sum covers no page number or version, so a stale page passes. A lost journal leaves such pages. | Each entry names the next key, so absence has to be shown. |
| A page that is rolled back from the journal gets a new sum, damage and all. | Each entry has its own checksum. |
| A commit whose last sync failed can be read, while the journal on disk would undo it. | Every transaction writes. |
| Waiting for its locks is polling, and the earlier release does not heed them. | The `flock` stays. |

## Migration

The first job builds a new file beside the old one, spoils the old one's magic number, and renames the new one over it. A gateway of 0.6.0 that was waiting for the old file's lock thus finds it unusable. After a kill, all of it is done again.

A reader of our own takes the old file, since bbolt can die on one. Every page must be in the tree or free, and not both. A damaged file is migrated only by `jobs accept-loss`, which looks for sound records at every byte. A million jobs took about 11 s to migrate, in one run.

## The cost

This is the store alone, on four cores and a shared disk, in three alternating runs.

| | bbolt | SQLite |
|---|---|---|
| 660 transactions of one write, s | 0.53, 0.61, 0.62 | 1.38, 1.66, 2.32 |
| 102 of a thousand writes, s | 1.08, 1.13, 1.21 | 1.27, 1.32, 1.37 |

The program is about 10 MB larger.
