# `sqlstore`'s `AcceptLoss` excused what the old primary signed afterwards

**Found by** a model tester, on real processes. A worker that went on running at the old primary ended a job after the acceptance, and the new primary ended it again.

**Cause.** Every mark bore the time of its writer's birth, so an acceptance excused that writer's later marks too.

**Fix.** A mark bears the time at which it was made. The writer reads the server's clock at least once a minute, and counts on from there, since the mark's own message can return no row. It counts from just before its question, since a second tester backdated marks with a slow reply.

**Test.** `TestOnlyOneOfASQLStoreAndItsDumpEndsAJob` in `test/interop`, where the old copy goes first. The fix masked the planted break of a writer that outlives an acceptance, which now has a test with a fast clock.

State: fixed
