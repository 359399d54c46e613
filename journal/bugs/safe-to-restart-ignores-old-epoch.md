# During a succession, `--safe-to-restart` passed for an old party that was one of the last four

**Found by** a model tester (the operator's tools).

**How it showed.** With three old parties stopped, the check passed, and stopping a fourth left every old ID at `retry`. `status` had no row or alarm for any old party.

**Cause.** A coordinator reported only the epoch that gets new IDs.

**Fix.** It reports every epoch that is not retired, and `status` prints them all. The check judges all of them, unless `--epoch` names one. It does not go by the operator's manifest, since one who stays has a party in each epoch and one working directory.

**Test.** `TestOldOperatorsSeeTheirEpochUntilItIsRetired` in test/e2e.

State: fixed
