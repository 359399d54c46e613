# In a stock PostgreSQL, one flipped bit gave a job a second signature

**Found by** a model tester.

**Cause.** Checksums are off by default before version 18. A changed name in the index hid the job, which then began again.

**Fix.** On such a server each job has [a twin](../job-store-layout.md) in other files, and a name is new only if neither is found. A gateway's rows also have checksums of their own. `sqlstore` keeps its twins by triggers, and has no such checksums.

**Cost.** About half as much again of PostgreSQL's CPU and log, on those servers only.

**Test.** `TestDamageInAServerWithNoChecksumsHidesAndChangesNoJob`, `TestDamageInAServerWithNoChecksumsHidesNoJobOfSQLStore` and `TestAStoreThatLosesItsChecksumsWaitsForTwins` in `test/interop`.

State: fixed
