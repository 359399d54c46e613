# A party that could not write beside its secret took a missing volume for a new disk

**Found by** reading, as what was left of [missed mounts](../missed-mounts.md#the-whole-data-directory). The mount later hid all that the party had stored meanwhile.

**Cause.** A party remembers the volume under `data_dir` in a note beside its secret. If that directory was read-only, it logged a line and ran on. If it was a tmpfs, the note went with the next reboot.

**Fix.** A party whose `data_dir` lies on a volume does not start unless it can leave a lasting note. `volume_note` gives the note another place. `ONCESIG_MOUNTS_AWAITED=1` is the word of a supervisor that waits for the mounts, as the supplied ones do.

**Cost.** A setting, and an upgrade step for parties with a read-only secret. Still unguarded are the first start, a volume that systemd does not know of, and a note in a container's own layer.

**Test.** `TestAPartyThatCannotRememberItsVolumeDoesNotStart` in `test/e2e`, and `TestANoteInRAMWillNotDo` in `internal/host/disk`. They replace a test that was expected to fail.

State: fixed
