# If the successor could not sign yet, the old epoch served request IDs but no job

**Found by** a model tester.

Four new parties were down when the gateway got their manifest. Every job and Transit call got `retry`.

**Cause.** A job's stamp came from the old epoch, but the questions about its client, label and freezes went to the newest.

**Fix.** They go first to the epoch that gets new IDs. If that refuses, the successor decides, and while it cannot, a key that the old epoch lacks gets `retry`.

**Cost.** A refusal takes two questions during that time.

**Test.** `TestJobsGoOnInTheOldEpochWhileItsSuccessorIsDown` in `internal/node/apiserver`.

State: fixed
