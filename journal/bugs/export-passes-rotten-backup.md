# An export could succeed on a rotten backup

**Found by** a model's list of the manual's caveats.

**How it showed.** Rot leaves a file's size and time alone. An export read only 64 MiB of such files, and then said that the backup had every key.

**Cause.** That bound saved time on large backups.

**Fix.** An export reads and hashes every file. `--full` now checks their signatures again too.

**Cost.** Each export reads the whole backup. That was not measured.

**Test.** `TestAnExportMendsEveryRottenPack` in internal/keys/backup. It replaces the test of the bound.

State: fixed
