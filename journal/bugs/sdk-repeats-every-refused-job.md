# Under overload, the Go SDK sent each gateway job 15 times

**Found by** a model tester.

4,000 jobs at twice the rate limit were sent 58,845 times.

**Cause.** The budget for repeats covered only streams.

**Fix.** A job's later tries are paid for on the same terms (`caller.Purse`). The same jobs are now sent 5,603 times.

**Cost.** When many jobs are refused, most end with `ErrRetry` after one try.

**Test.** `TestRefusedJobsAreSeldomRepeated`. `TestABurstOfJobsOutlastsItsGateway` shows that the budget still covers a failover.

State: fixed
