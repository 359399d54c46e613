# A saga restored a backup that the real export refuses

**Found by** seed 97496203402365 of the [sagas](../sagas.md), in [the final check](../runs/final-check.md). The fault was the checker's.

A key is made on a lossy network. About a second later party 1 still lacks its certificate, and its disk is exported. Every party is restored from that backup. They rightly raise `rolled_back` and give `retry`, while the saga demands a signature.

**Cause.** A saga exports a saved disk, as `--offline` does. The real command also compares the backup with the cluster. On real processes, with party 1 cut off between storing a key and its certificate, the backup lacked the key and the command exited with 1, both at once and 1.1 s later. [That script](../cases/export-by-lagging-party.patch) drops all of party 1's traffic, where the saga lost a tenth.

**Fix.** The saga still restores that backup. If its party had, on a foul network, confirmed fewer runs than a running peer, the ledger drops the labels made since the last rest from what the backup must hold. Skipping such backups was tried first, but it blinded the sagas to `--offline` exports.

State: fixed
