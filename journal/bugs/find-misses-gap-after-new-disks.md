# After a disk was replaced, `audit find` saw no gap

**Found by** a model tester. With one round of exports missing, `find` exited with 0, where `verify` listed gaps.

**Cause.** To read each file once, `find` took an export that began among another's numbers to follow it. A new journal uses the old numbers again. [`print` and `verify` had that fault too](audit-gap-hidden-after-new-disk.md).

**Fix.** `find` goes by hashes, in the code that `print` uses. It reads a file again only if another may begin or end inside it. `verify` now also exits with 1 for a gap, without `--strict`.

**Cost.** A few files are read twice. One that comes through a pipe cannot be, so an export that begins inside it counts as following a gap. The helper `auditReport` in `test/e2e` now demands status 1 for a gap too.

**Test.** `TestAGapShowsAmongNumbersThatAnOlderDiskUsed` and `TestExportsThatBeginAndEndInsideOthersLeaveNothingOut` in `internal/ops/audit`.

State: fixed
