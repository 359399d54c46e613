# Restoring a backup to one party moved confirmed labels to void keys

**Found by** a model tester (backups and cells).

Six of six labels moved within 5 s. The restore confirmed the void runs, and the later revision won. A backup [records each run's standing](../empty-disks.md), and a restore raises no other.

Test: `TestARestoreDoesNotConfirmAVoidKey` in `internal/keys`.

State: fixed
