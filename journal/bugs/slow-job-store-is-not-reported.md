# A slow job store refused every job, while the log was silent and `doctor` said ok

**Found by** a model tester.

Each of PostgreSQL's replies was 1.5 s late.

**Cause.** A caller gives up within a second, but only a transaction that failed, or took five, was reported.

**Fix.** A gateway logs a transaction that takes over 450 ms, since a job needs two. `doctor` fails if four in a row do.

**Cost.** None.

**Test.** `TestASlowStoreIsReportedUntilItIsQuickAgain` in `test/interop`.

State: fixed
