# Damage to a backup costs only the keys of its file

**Stands.** The code is in `internal/keys/backup` and `internal/keys/succession`.

## The problem

Model testers flipped one bit in files of a successor's backup, lost every disk, and followed the manual. Each command of the cure exited with 0.

| Damaged | What followed |
|---|---|
| The handover's end and a file of one key, after the retirement | None of the other 100 keys signed, for good. |
| The handover's end alone, before the retirement, once the successor had made a key | Nothing signed. A second handover never ended, and no retirement could be drafted. |
| A file of inherited keys, before the retirement | Their labels got second keys, though the old epoch still had the first. |

One flag, "the handover has ended", stood for two things: that the party may sign, and that it has every key of the last epoch. It rested on one file that holds no key. [The last fix](bugs/successor-backup-lacks-ending.md) had tied it to a count of keys, which made the first row and left the third.

Three smaller faults had one cause between them. Export judged a backup with other code than verify and restore did. So it [passed what they failed](bugs/backup-export-by-root-spoils-restore.md), refused for ever to mend an index with a flipped bit in its head, and deleted any file named `index-…` that did not open.

## What was chosen

- **Two conditions.** A party signs on any sign of the end: its certificate, a key that the epoch made, or the retirement. It makes and lists keys only with as many inherited keys as the certificate counts, or after the retirement.
- **The index repeats the certificate.** It is then in three files.
- **The restore takes the certificate from the retirement,** and the running party no longer does. A restore is the operator's word that no key is missing, which a running party lacks, and for which the count had stood in.
- **One judgement.** Export reads back each file with verify's code, and all three commands and `succession check` take their verdict from one function. That doubles an export's CPU time: for 10,000 keys, three runs on a busy machine took 0.30 to 0.34 s, against 0.16 to 0.17.

| Option | Why not |
|---|---|
| Let the retirement permit signing, and keep the count for making keys | Argued: one lost key would stop the making of keys for good. |
| Only repeat the certificate in the index | Backups that exist do not have it, and the third row stays. |
| Hold back only the lost keys' labels | Their names were in the damaged file. A hash of each in the index would serve, at 8 bytes a key, but the cure is one command. |
| Take a backup with a damaged index and a sound copy for whole | Argued: the damaged one may have listed a file that is missing too. The operator accepts that in the usual way. |
| Erasure coding | Argued: seven operators each keep a backup, and restoring two damaged ones in turn gives the keys of both. |

## How it is tested

`TestDamageToABackupCostsOnlyTheKeysOfItsFile` makes a backup at four stages of a cluster's life. It flips, cuts and removes each file, alone and with a second, and restores a cluster of empty disks. Verify and restore must agree, the sound files' keys must sign, and the cluster must list and make keys just when the verdict says so. It then follows the manual's cure. `-damage-seeds` chooses how many positions it tries.

The count at first left out keys that a second handover brought, so they could be lost with no sign. A second handover now ends with a new count. The new parties sign that alone: asking the old ones would stop at any client that the successor has added since.

## What is left

- A retirement from before retirements carried the certificate cannot stand in for it. If every copy is lost, and the successor has made no key, it signs but makes none.
