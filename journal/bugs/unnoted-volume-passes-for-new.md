# A party that cannot write beside its secret takes a missing volume for a new disk

**Found by** reading, as what is left of [missed mounts](../missed-mounts.md#the-whole-data-directory).

**Cause.** A party remembers the volume under `data_dir` in a note beside its secret. If that directory is read-only, or does not outlast a reboot, there is no note. A start on the bare mount point then looks like a start on a new disk, and the mount later hides all that the party stored meanwhile.

Refusing to start without a note would stop every party under the supplied systemd unit and Kubernetes manifest. Both keep the secret read-only, and both wait for the volume themselves. So the fault needs another supervisor, such as Docker with a read-only secret and a host directory that is mounted late.

**Test.** `TestAVolumeIsMissedEvenIfNoNoteCanBeWritten` in `internal/host/disk`.

State: open
