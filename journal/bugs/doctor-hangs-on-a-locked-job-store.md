# `doctor` hung while a paused gateway held the file of jobs

**Found by** a model tester.

It printed nothing for 45 s, and the other gateway's log had no line on the store.

**Cause.** The wait for the lock ignored its context.

**Fix.** A transaction on the file returns when its context ends, whether the lock or the disk holds it up, and says which.

**Cost.** None.

**Test.** `TestAWaitForTheLockEndsAndSaysWhy` in `node/jobs/store`.

State: fixed
