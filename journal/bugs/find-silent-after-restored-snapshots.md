# After four disks were restored from snapshots, `audit find` left a signature out and exited with 0

**Found by** a model tester. It was trying to break [an earlier fix](audit-find-silent-after-new-disks.md).

**Cause.** A snapshot that is newer than the last export continues the chain, so the party's own exports look as they would after a crash.

**Fix.** A party that raises `rolled_back` also records that in its journal. The time since the peer's last surviving record is then a lapse.

**Cost.** If every party that noticed is rolled back too, [nothing is left to show it](rollback-of-all-goes-unseen.md). A broken party can make a search fail by a false record.

**Test.** `TestASearchFailsAfterTwoDisksGoBackToAfterTheirLastExports` in `test/e2e`.

State: fixed
