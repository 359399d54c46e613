# An export frees nothing on a volume that has no block left

**Found by** a model tester, on real processes. Another program had taken the last block of a volume that held 9 MB of unexported journal. Each regular export exited with 0, and the party went on signing nothing. With 32 KiB free, it resumed.

**Cause.** An export tells the party by replacing `journal/exported`, which takes a new block. Since [unexported records stay](../nothing-deleted-for-room.md), the party may have nothing else to delete.

**Done.** The export now exits with 1, and says to free some space and export again. Nothing is lost meanwhile.

**To try.** Have the party keep a spare file in `journal/`, which an export deletes before it writes the mark. Overwriting the mark in place would not serve a first export, and the party could read a torn mark as a later one.

**Test.** `TestAnExportFreesAVolumeWithNoBlockLeft` in `test/e2e`.

State: open
