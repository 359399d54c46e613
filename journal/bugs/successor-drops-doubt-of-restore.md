# A handover or a new disk after an unchecked restore gives a label a second key

**Found by** a model tester, on real processes.

Every disk and note is lost, and a party is restored without `--keys`, from a backup that lacks a label. Making keys is [rightly refused](unchecked-restore-frees-labels.md). After a succession, or once that party has a new disk, the label gets a second key.

**Cause.** The doubt is one file at one party, and only `mayDeal` heeds it. Peers that copy from that party do not take it.

**Tried.** With `mayLeave` refusing too, the handover still ended and the label got a second key, presumably since the other six parties suffice.

**Left to try.** Have each peer that becomes whole on an unchecked party's word take the doubt, and refuse a handover, until that party is checked. Deleting the file must then reach them all.

**Test.** `test/open/testdata/campaign/successor-drops-doubt-of-restore.mjs`.

State: open
