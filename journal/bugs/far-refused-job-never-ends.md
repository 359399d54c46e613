# With the fourth party 500 ms away, one disabled key kept a batch of jobs from being signed

**Found by** a model tester, trying [the fix for far jobs](far-job-never-ends.md).

At an idle gateway, a batch whose first key was disabled got `retry` for every job, at every try.

**Cause.** The gateway asked about the other keys only after that denial, and the two trips did not fit in a call. A refused job then needed a third.

**Fix.** The question that is asked beside a slow first one now settles both.

**Cost.** None.

**Since then** [one question](../may-this-client-sign.md) has replaced that.

**Test.** `TestARefusedJobEndsThoughACallHasTimeForOnlyOneTrip` in `internal/node/jobs`.

State: fixed
