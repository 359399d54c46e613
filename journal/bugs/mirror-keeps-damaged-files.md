# A mirror of a backup stayed damaged after an export had mended the backup

**Found by** a model tester, on real processes. A mirror that was kept by `cp -au` had every key and freeze, but failed `verify` and `restore` for good.

**Cause.** An export mends a copy of the index, or a file of freezes, by writing another name and deleting the damaged file. Readers called any damaged file of such a name a problem. The same followed if a copy of the index was cut short in the mirror alone.

**Fix.** A damaged file counts as it would if it were gone. So a copy of the index is passed over while the index has a sound twin, and a file of freezes if the latest index does not list it. An export lists the damaged files that it could not make up for. No format changes.

To have the index name the files that it supersedes would take a new version, and would miss damage that only the mirror has.

**Cost.** Damage to a file that only an interrupted or overtaken export wrote goes unreported, as its loss always did. The backup is still all that its index says.

**Test.** `TestAMirrorThatDeletesNothingIsMendedWithItsBackup` and `TestAnExportWithoutAnIndexHidesNoDamagedFileOfFreezes`, in `internal/keys/backup`.

State: fixed
