# `doctor` still says ok when PostgreSQL's disk is so slow that every job is refused

**Found by** a model tester.

**Steps.** Delay each `fdatasync` of PostgreSQL by 1.5 s, with strace. Send jobs, and run `doctor`.

**Result.** 6 of 6 jobs were refused, and `doctor` said ok 3 times of 3.

**Cause.** After a slow first try, `store.Check` repeats with `thorough` false. For a command that writes nothing, so its commit waits for no sync. The fix was tested with late replies only.

**Test.** `doctor-passes-slow-database-disk.mjs`, for `test/open/run`.

State: open
