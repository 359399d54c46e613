# With a backlog of thousands, `sqlstore` signed almost none

**Found by** a model tester, on real processes, with no fault. Ten thousand `SignJob` calls on ten connections signed none in a minute. 0.8.0 signed 5,394.

**Cause.** The witness's round waits for the program's pool among all the swaps, and `database/sql` picks a waiter at random. No round ended within a call's deadline, and each repeat began again.

**Fix.** Only 16 jobs for each connection may begin at once, and 512 in all, since a second tester stalled a pool of 90. A job that has begun does not wait. One that has had no room in half of its time gets `ErrRetry`, since a plain queue would admit only those with no time left. The same backlog now ends in 30 s on three cores.

**Test.** `TestABacklogBeginsOnlyAsManyJobsAsThePoolCanEnd` in `test/interop`.

State: fixed
