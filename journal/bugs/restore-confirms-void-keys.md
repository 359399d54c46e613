# Restoring a backup to one party made void keys confirmed everywhere

**Found by** a model tester (backups and cells).

Twelve labels were listed with two keys each, since the twin and the peers took the restored party's word. A backup [records each run's standing](../empty-disks.md), and a restore raises no other.

Test: `TestAVoidKeyStaysVoidWhenEveryDiskIsLost` in `internal/keys`.

State: fixed
