# A restore onto a data directory of 0.2.0 made every label unusable until all seven parties were up

**Found by** a model tester (backups and cells).

The restore began the log of standings, whose absence is what starts the migration. It migrates such a directory first.

Test: `TestARestoreMigratesAnOlderDirectoryFirst` in `internal/keys/backup`.

State: fixed
