# An export that was moved away each time never counted, if each had the same name

**Found by** a model's reading.

With `--out FILE --regular` on the journal's device, the party deleted no record, and stopped signing once its journal had filled the disk.

**Cause.** An export there counts once a later one finds it gone. The later one looked after it had written itself under that name.

**Fix.** No export replaces a file, so one that has the earlier one's name shows that this has left.

**Test.** `TestAnExportBesideTheJournalCountsOnlyOnceItHasLeft`.

State: fixed
