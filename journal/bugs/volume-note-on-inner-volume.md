# A `volume_note` on the data volume passed if the secret lay on an enclosing one

**Found by** a model tester. It was trying to break [an earlier fix](volume-note-on-its-own-volume.md).

**Cause.** The check asked whether each file lay on some volume beneath the data, and not on the same.

**Fix.** It asks that of each volume.

**Cost.** None.

**Test.** `TestAnInnerVolumePartsItsFilesFromThoseOfTheOuter` in `internal/host/disk`.

State: fixed
