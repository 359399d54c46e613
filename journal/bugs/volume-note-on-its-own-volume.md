# A `volume_note` on the data volume itself is accepted, and guards nothing

**Found by** a model tester.

**Steps.** Mount a volume at `data_dir`, and set `volume_note` to a file in it. Start and stop the party. Unmount, and start it.

**Result.** Neither the log nor `doctor` warns. The party becomes ready on the bare mount point, and writes there what the mount will hide.

**Cause.** `NoteVolume` (internal/host/disk/beneath.go) silently leaves out a volume that the note lies on. That was right while the note lay beside the secret, which was then away too.

**Test.** `volume-note-on-its-own-volume.mjs`, for `test/open/run`.

State: open
