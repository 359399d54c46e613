# `doctor` said ok when PostgreSQL's disk was so slow that every job was refused

**Found by** a model tester, which was trying to break [the gateways' notes](restored-job-store-signs-again.md).

Each sync took 1.5 s.

**Cause.** After a slow first try, the check repeated one that wrote nothing.

**Fix.** Each try writes.

**Cost.** None.

**Test.** `TestACheckFailsForADatabaseThatWritesSlowly` in `test/interop`.

State: fixed
