# `succession check` passes although the successor lacks a freeze that the old backup and every old party have

**Found by** a model tester.

**Steps.** Freeze a key, and export a backup. Put every party back on a snapshot from before the freeze. Hand over. In step 6 the old export fails and says to restore, so do that. Run `succession run` again, and then all of step 6. Retire.

**Result.** Eight lines of `ok`, and "the old epoch may be retired". The key then signs.

**Cause.** `checkHere` (internal/ops/retire/retire.go) compares each backup with its own party. Across the epochs, `inherits` compares only keys.

**Test.** `retire-check-passes-without-old-freeze.mjs`, for `test/open/run`.

State: open
