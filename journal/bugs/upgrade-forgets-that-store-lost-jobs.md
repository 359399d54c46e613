# A job store that went back during the upgrade from 0.7.0 signed its jobs again

**Found by** a model tester, on real processes. A dump was restored just before `jobs migrate`.

**Cause.** No party had a mark yet, and 0.7.0's guard, each gateway's count of its commits, was dropped unread.

**Fix.** The migration turns the counts into marks, and a gateway requires those of its `jobs.note`. They have the time zero, and a store that 0.8.0 migrated excuses that time, so a note that was left behind stops nothing.

**Test.** `TestAStoreThatGoesBackDuringTheUpgradeFrom070TakesNoLostJob` in `test/interop`, and `TestAFileOfVersion2MustHaveTheCommitsOfItsGatewaysNotes` in `internal/node/jobs/store`.

**Cost.** A note that cannot be read stops its gateway from starting. The loss shows only once a gateway with a note has tried the store.

State: fixed
