# An export frees nothing on a volume that has no block left

**Found by** a model tester, on real processes. Another program had taken the last block of a volume that held 9 MB of unexported journal. Each regular export exited with 0, and the party went on signing nothing. With 32 KiB free, it resumed.

**Cause.** An export tells the party by replacing `journal/exported`, which takes a new block. Since [unexported records stay](../nothing-deleted-for-room.md), the party may have nothing else to delete.

**Fix.** The party keeps one block in `journal/exported-spare`. An export that finds no room writes the mark into that block, and renames it over the old one. The party makes another once it can.

| Other option | Why not |
|---|---|
| Delete the spare, and then write the mark | The other program takes the block first, as the test's does. |
| Overwrite the mark in place | A first export has none, and the party could read a torn mark as a later one. |
| Put the mark in an empty file's name | The party would have to list a day's journal twice a second. |

**Cost.** One block. A file system that copies on write has no use for it, and nor has a volume that was full before this release first ran. There the export exits with 1 as before, and says to free some space.

**Test.** `TestAnExportFreesAVolumeWithNoBlockLeft` in `test/e2e`.

State: fixed
