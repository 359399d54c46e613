# The latency metric left out the job store, and status said "can sign" while every job failed

**Found by** a model tester, whose callers had a p99 of 287 ms while the dashboard showed 43.

The histogram timed each request that was submitted to the coordinator, and a job's two commits lie outside that. It now [times the whole call](../stages.md). With commits of 100 ms, jobs that took 222 ms had counted as 9; jobs of 234 ms now count as 231.

`status` asked only the cells. It now also says, and exits with 1, when the gateway's store is failing, the parties refuse all its clients, or too few witness the store. An alert reads the same answer.

Tests: `TestASlowOrLostJobStoreRaisesAnAlert` in `test/e2e`, and `TestAJobsTimeAtItsStoreIsInItsReplyAndInTheLog` in `node/apiserver`.

State: fixed
