# Removing the lowest cell after an unchecked restore gives a label a second key

**Found by** a model tester, on real processes.

Every disk and note is lost, and a party of either cell is restored without `--keys`, from a backup that lacks a label. Making keys is [rightly refused](restore-in-second-cell-frees-labels.md), until the lowest cell is removed.

**Cause.** Only the lowest cell keeps the doubt. In `reviewUnchecked`, a party of another drops it once its twin there is whole, though that is still unchecked, and never takes it from that twin.

**Fix.** [Every party that copies the keys takes the doubt](successor-drops-doubt-of-restore.md), in any cell, and a restored party keeps its own until its twin in the lowest cell has none.

**Test.** `TestTheDoubtAboutARestoreOutlastsTheLowestCell` in `internal/keys`.

State: fixed
