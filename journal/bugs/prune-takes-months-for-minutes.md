# `jobs prune --older-than 6m` forgot all but the last six minutes' jobs

**Found by** a model tester.

Someone who meant six months would have let every older job be signed again.

**Cause.** In a duration, `m` is minutes.

**Fix.** The command refuses an age in `m` alone, and asks for days or seconds.

**Cost.** A script that meant minutes must give seconds.

**Test.** `TestAPrunedJobIsANewJob` in `test/interop`.

State: fixed
