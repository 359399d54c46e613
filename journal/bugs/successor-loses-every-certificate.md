# A successor that has lost every copy of its handover's certificate makes no key

**Found by** a model, while [testing damaged backups](../damaged-backups.md#what-is-left).

**How it shows.** The successor signs with the keys that it has, but makes and lists none, and says to restore a backup. That takes all of these:

- The old epoch was retired under 0.2.0. Every later retirement carries the certificate, and a restore takes it from there.
- The successor has never made a key.
- Every disk is lost, and so is the certificate in each operator's backups. A backup that is exported today has it in three files.

**Why there is no fix.** This is argued from the code. The certificate is the only record of how many keys were handed over, and the old parties are destroyed. Without it, a backup that has them all looks just like one from the middle of the handover. Making keys from the second would give confirmed labels second keys (rules 23 and 32).

**Test.** `TestARetirementMakesUpForABackupThatLacksTheHandoversEnd` in `internal/keys` shows the way on for every later retirement.

State: no fix
