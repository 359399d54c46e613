# `doctor` said ok for a PostgreSQL whose table's volume was full

**Found by** a model tester.

Every new job got `retry` meanwhile.

**Cause.** The check ran a job's statements on no row, so needed no room.

**Fix.** It writes 256 jobs and rolls them back. So does a gateway's probe, after a failure.

**Cost.** Each such check leaves dead rows for the next vacuum.

**Test.** `TestACheckFailsForADatabaseWithNoRoom` in `test/interop`.

State: fixed
