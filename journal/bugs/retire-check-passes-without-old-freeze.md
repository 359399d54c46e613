# `succession check` passed although the successor lacked a freeze of the old backup

**Found by** a model tester, on real processes.

Every old party lost a freeze, and regained it from a backup after the handover. The check passed, the old epoch was retired, and the key signed.

**Cause.** Each backup was compared with its own party. Across the epochs, only keys were compared.

**Fix.** The check fails if the old backup has a later state of any key or path than the new one. [Another run](repeated-handover-leaves-freeze-behind.md) cures that. The comparison takes an operator who is in both epochs, since nobody else can read both backups.

**Cost.** None.

**Test.** `TestAFreezeThatTheOldEpochRegainsReachesTheSuccessor` in `test/e2e`.

State: fixed
