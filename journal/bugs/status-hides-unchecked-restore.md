# `status` did not say that an unchecked restore stops new keys

**Found by** a model tester, on real processes.

**Cause.** A party's obstacles to making keys left out [the doubt about a restore](unchecked-restore-frees-labels.md). Only one party held that, so a coordinator also tried for 8 s before it gave the cause.

**Fix.** The status has it. Every party that copies the keys now [shares the doubt](successor-drops-doubt-of-restore.md), so the call is refused at once.

**Test.** `TestTheDoubtAboutARestoreOutlastsEveryDisk` in `internal/keys`.

State: fixed
