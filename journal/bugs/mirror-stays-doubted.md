# A mirror of a backup stayed doubted after an export had passed

**Found by** a model tester, on real processes.

A mirror that was kept by `cp -au` failed `verify` and `restore` for good. Two leads on the same mark proved true. An export without `--offline` from a stopped, damaged party left no mark, so `verify --offline` passed. And a party that was restored from a doubted backup took itself for whole. No release had the mark.

**Cause.** The doubt ended by the deletion of a file. Only `--offline` looked for damage, and only the command, not the restore, looked for the mark.

**Fix.** The mark has a random name, and a new file that repeats the name ends it. Any export for which the party does not vouch looks for damage. A restore from a doubted backup leaves `keys/restore-unfinished`.

**Cost.** Two empty files stay for each doubt.

**Test.** `TestAMirrorThatDeletesNothingIsDoubtedJustWhileItsBackupIs` in `internal/keys/backup`, and `TestAnExportFromAStoppedPartyWithDamagedFreezesIsDoubted` in `test/e2e`.

State: fixed
