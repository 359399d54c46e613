# A restore confirmed keys that a dead cell had stranded, and moved confirmed labels

**Found by** a model tester (backups and cells).

`backup verify` told the operator to restore, and 6 to 8 of 16 labels then named another key. A backup held every certified run, and a restore confirmed all that it added. A backup [records each run's standing](../empty-disks.md), and a restore raises no other.

Test: `TestARestoreDoesNotConfirmAStrandedKey` in `internal/keys`, also with a backup of 0.2.0, whose runs are only presumed.

State: fixed
