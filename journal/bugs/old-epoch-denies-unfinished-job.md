# After a succession, an unfinished job was denied by the old epoch's policies

**Found by** a model tester, on real processes. The client's secret had been replaced in the successor. The job could be neither signed nor cancelled.

**Cause.** Its request ID was of the old epoch, whose refusal was passed on.

**Fix.** When another cell than the gateway's denies a job, the gateway asks whether the client may use the key now. If so, the job leaves that ID as one in doubt.

**Test.** `TestAJobLeavesAnEpochThatDeniesWhatTheNewestAllows` in `internal/node/jobs`.

**Cost.** Such a cancel is `withdrawn`, since the old epoch gives no proof.

State: fixed
