# A party that started before its volume was mounted lost signatures

**Stands.** The code is in `internal/host/disk`.

**How it showed.** A model tester killed all parties under load, and started them once before their volumes of results were mounted. Of 1,140 returned signatures, 93 were lost. Those had been in the log alone, and the start took their missing files for deleted ones.

**Two fixes that failed.** The first copied the log's signatures aside when `results/` had no anchor. That start left an anchor under the mount point, so a second miss lost 10 of 20. The second gave such an anchor its own text. Four faults were left. What a party acknowledged meanwhile was hidden by the mount, the files set aside recopied each other, expired signatures came back from them, and a failed read of an anchor passed for "unchanged".

**The cause.** Both tried to make it safe to run on a bare mount point, and it cannot be. No file shows whether a directory is that or a new volume, so they had to treat the two alike. The kernel's table of mounts does show it.

| Option | Verdict |
|---|---|
| Keep in the log all that is stored while the anchor is missing | It never ends for a volume that was really replaced, and does nothing for `journal/` or `keys/`. |
| Refuse to start without the anchor | A replaced or emptied volume would need an operator. |
| Remember the device's number | It changes with a reboot or a new disk, and a bind mount has its parent's. |
| Remember that the directory was a mount point | In a container, or under `ReadWritePaths`, it is one either way. |
| **Remember that, and the directory's path in its own file system** | Kept. Without its volume, `/` becomes `/mnt/results`, through any number of bind mounts. |

The check lies in the disk's own package, so it covers every directory, and also a volume that goes while the party runs. It costs two `stat` calls for each use of a file on a separate volume, and nothing otherwise. A start exits and does not wait, since a container sees a late mount only when it is started again. The files set aside and the anchors' texts are gone.

**Tests.** `TestSignaturesOutlastStartsWithoutTheirVolume` in `test/e2e` has real mounts, and replaces the two tests of the earlier fixes. `TestAStartNeedsEveryVolumeOrANewOne` and `TestNothingIsReadOrWrittenWhileAVolumeIsAway` are in `internal/host/disk`.

## The whole data directory

That list lies in `data_dir`, so it is away when `data_dir` is. At first we left this alone: to a party it is a new disk and then an old one, and it copies from its peers after each. Reading the code again showed what copying does not cover.

| Stored on the bare mount point | Lost to the mount if |
|---|---|
| Journal records | Always, since no peer has them |
| A returned signature | Every party that has it ran so, which may be only two |
| A freeze | Every party that has it ran so, which may be only four |
| A key | All seven ran so, after a restore onto a bare mount point |

The first start raises `rolled_back` only if another node remembers the journal, so not after a power cut of all. The second raises nothing, unless the hidden journal had outgrown the real one. So the loss itself had no alarm.

| Option | Verdict |
|---|---|
| Refuse an empty `data_dir` | A wiped party would no longer heal by itself. |
| Refuse while `/etc/fstab` lists a mount that is not there | It needs no state, but covers only what the systemd unit already waits for. |
| Have peers notice that a journal is another one | It is an alarm after the loss, and only if a peer stayed up. |
| **Keep the same kind of list beside the secret** | Kept. It names no device, so a wiped or new volume passes. `doctor`, `backup export` and `backup restore` read it too. |

**What is left.** A party cannot know of a volume that it has never started with. One that [cannot write the note](bugs/unnoted-volume-passes-for-new.md) does not start.

**Tests.** `TestSignaturesOutlastStartsWithoutTheirDataDirectory` in `test/e2e`, and `TestAStartNeedsTheVolumeBeneathItsDataDirectory` in `internal/host/disk`.
