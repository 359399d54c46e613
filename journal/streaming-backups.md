# Pack a backup's transcripts, and sort on disk

**Stands.** The code is in `internal/keys/backup`.

## The problem

The run was the unit of a backup, and real services make one key to a run. Each run cost a file, two syncs, seven key wrappings, and a check of seven signatures, which every later export repeated. The index listed every run, and ended at 8.4 million. Every check held all keys in memory: `backup verify` took 2,310 MiB for 4.8 million. The retirement check held them three times over, and the courier listed every run before it carried one.

## What was chosen

- **Packs of 2 MiB.** Each transcript is sealed by itself, so a flipped bit still costs one run. The table of contents is in the pack and in a second file, so an export knows what a lost pack held, and rebuilds the same bytes under the same name. A file takes at most a sixteenth of the runs. So a small backup has a file for each run, as before, and old backups need no migration.
- **The index lists packs,** with their standings as stretches. A hundred million runs take under 4 MiB.
- **An export does no curve arithmetic for a pack.** Its party checked each run before sealing it, so a copy with the same bytes is sound. Verify and restore still check everything.
- **An export skips a pack that looks as it did** when the same party last read it, but for 64 MiB in turn. The mark is that party's MAC, since any operator can sign an index.
- **Everything else is a sort on disk** (`host/spill`). Only runs that share a label come back into memory, where the rules for rivals apply to them unchanged. Memory has three bytes for each other run.
- **The courier carries 131,072 old runs at a time.**

## Figures

One run each, on eight cores of a busy machine, with the backup on a disk.

| | 200,000 keys, one to a run | 10 million, 1,000 to a run |
|---|---|---|
| Files | 282 | 4,002 |
| Export | 5.7 s, 17 CPU-s, 123 MiB | 35 s, 107 CPU-s, 239 MiB |
| Export with nothing new | 3.1 s, 3.9 CPU-s, 86 MiB | 1.2 s, 1.9 CPU-s, 93 MiB |
| Verify | 26 s, 203 CPU-s, 145 MiB | 73 s, 187 CPU-s, 262 MiB |

Release 0.5.0 was stopped after 141,000 of those 200,000 keys, at as many files and 338 CPU-s. So a key made alone went from 2,400 µs of CPU to 84. One in a batch costs 11 µs, and has a third of the bytes. The profile of the rest is flat: hashing, system calls and allocation take about a fifth each.

After a kill at 12 s, the verify of the 200,000 took 15 s more, and their restore 18 s. Restoring the ten million took 199 CPU-s and 259 MiB. Nothing was measured with more than 200,000 runs.

A succession of 2.28 million keys ended although its courier and a new party were killed. Its time means nothing, since the cores were overfull. From the first tenth to the end, an old party stayed near 120 MiB, and a new one under 250. The courier peaked at 379 MiB, and `succession check` at 351 MiB, in 99 CPU-s.

## Rivals, all argued

| Rival | Why not |
|---|---|
| Copy the party's own files | They are sealed to one party and cell, and one backup must restore any. |
| Hash every pack at every export | It finds rot at once, but reads 4.7 GB each time, often from a share. It is `--full`. |
| Merge small packs, and delete them | Two exports share a directory with no lock, and mirrors only add files. |
| List runs in pages of the index | The packs' contents say the same, and the IDs would be stored four times. |

## Wrong guesses

- Twelve workers with packs of 4 MiB took a restore to 470 MiB, since a worker holds a pack several times over. There are now eight, with 2 MiB.
- Keys were not all that grew. The reader of a party's directory held 250 bytes for each run, and now sorts on disk too.
- The first rewrite dropped the successor from the index. Only a test with real processes noticed.

## What still grows

- A repeated export reads the party's list of runs, at about 15 µs each. Avoiding that takes a cursor that survives a rollback.
- Each export that has new keys adds two files or more.
- Verify and restore spend a millisecond on each run, for its signatures and key agreements.
- Runs that share a label with another key stay in memory.

## What passed that would not restore

A later reading looked for backups over which a command reports success.

| Case | Outcome |
|---|---|
| An older index is put back, and a newer pack is gone | Offline verify and restore passed. The pack's file of contents now shows the loss. If that is gone too, the backup is simply an older one, which only the cluster can tell. |
| A file with only thaws is gone | The index counted freezes alone, so a restore froze those keys again. It now lists the files. |
| A pack rots, and an export does not read it | Export still succeeds, as the manual says, but it now says how much it left unread. Verify and restore read everything. |
