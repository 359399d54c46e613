# A damaged page of signatures raised no alarm, even when a request needed it

**Found by** reading, while mending the alarms for failing disks. The manual said that such damage shows when it is read.

**Cause.** A read took a page that would not open for a signature that was gone, and told nobody.

**Fix.** It raises `storage_damaged`. An index lists only pages that were synced, so no crash explains one. Damage that nothing reads is still found only in a file's first page.

**Test.** `TestDamageThatAReadMeetsIsReported`.

State: fixed
