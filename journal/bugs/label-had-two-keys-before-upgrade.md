# Two keys that 0.2.0 made for one label both count as confirmed

**Found by** a model's review of the rules for labels.

**How it shows.** Release 0.2.0 could give a label one key in each of two cells. Once both disks are upgraded, the label names the lower ID, and `label_clash` is raised.

**Why there is no fix.** That release showed clients every key that it held, so each of the two may have been given out, and nothing records which came first. The label had moved before the upgrade. Both keys sign and are listed, and the [runbook](../../docs/runbook.md#label_clash) says what to do.

A backup of that release is a different case. Its runs are only presumed, so a stranded key in it takes no label from a confirmed one: see `TestARestoreDoesNotConfirmAStrandedKey` and `TestARestoreDoesNotConfirmAVoidKey` in `internal/keys`, which restore backups without standings.

State: no fix
