# Going back to 0.6.0 with the kept file of jobs signed the newer jobs again

**Found by** a model tester.

**Cause.** The upgrade's steps said to keep a copy, and not that it lacks every later job.

**Fix.** The steps ask for no copy, since a migration that fails changes nothing, and say never to go back with one. Nothing can make a released program refuse its own file. If such a copy is brought forward again, it lacks the marks, and is refused.

**Test.** `TestADumpFromBeforeTheUpgradeTakesNoLostJob` and `TestAnEarlierReleaseFindsNoStoreInAMigratedOne` in `test/interop`.

State: fixed
