# A successor's backup was useless without one file that holds no key

**Found by** a model tester (the operator's tools).

**How it showed.** After a retirement every disk was lost, and the backup's transcript of the handover's end had a flipped bit. The manual's cure exited with 0 and restored every key. All seven parties then waited for ever for the old epoch.

**Cause.** Only that transcript told a party that the handover had ended, and only the old parties could make it again.

**Fix.** The retirement carries the same certificate, so a party that lacks it takes it from the manifest. It does so only on a disk that has been whole, and has as many keys as were handed over. A first form lacked the count, and a model tester got second keys from it, by putting all seven disks back to before the handover.

**Since.** That count let a second damaged file stop every key. [A later design](../damaged-backups.md) replaced it.

**Test.** `TestARetirementMakesUpForABackupThatLacksTheHandoversEnd` in internal/keys.

State: fixed
