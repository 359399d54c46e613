# After a clash, an export to the usual directory forgot which key had the label

**Found by** a model tester of keys and backups.

**How it showed.** Labels got second keys after a stale restore, and kept them when the first keys came back. A party exported to the directory that it had always used. Once every disk was lost and that backup restored, about half the labels named their first keys. An export to an empty directory moved none.

**Cause.** An export kept the best rank that the directory had ever given a run. The first run had rank zero from before the clash, so both runs had it, and the lower ID won.

**Fix.** An export records the party's present rank for each run that it has confirmed. Readers take the index and its copies in the order of their times, so that an old copy in a mirror does not bring the old rank back.

**Limit.** The last exporter's view counts. A party that ranks both runs alike, as the one that was given the first keys back may, still exports a tie.

**Test.** `TestAnExportToTheUsualDirectoryRecordsPresentRanks` in `internal/keys`, with and without an old copy of the index. Both fail without the fix.

State: fixed
