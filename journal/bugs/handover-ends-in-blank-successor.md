# `succession run` succeeded for a successor that could list and make no key

**Found by** a model, by reading.

**How it showed.** No new party had its `first-start` file. The command exited with 0, and said to move the coordinators.

**Cause.** The handover [waits for missing marks](early-lost-disk-strands-successor.md) only if some party has one. With none, the successor may have lost every disk, and a handover lets it sign again.

**Fix.** The keys are still handed over. The command then exits with 1, and says when to restore and when to make the files.

**Test.** `TestAHandoverToASuccessorThatIsNotKnownToBeNewFails` in test/e2e follows that advice. It fails without the fix.

State: fixed
