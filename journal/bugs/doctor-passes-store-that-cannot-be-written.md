# `doctor` said ok for a job store that took no write

**Found by** a model tester.

The gateway's user had only `SELECT`, or its transactions were read-only, or the file's disk was full. Every job got `retry`, and `doctor` passed.

**Cause.** The check only read.

**Fix.** In PostgreSQL it runs a job's own statements, on no row. For a file it commits, and writes 64 KiB beside it. It reads all of a file that has yet to be migrated.

**Cost.** That read holds the file's lock, for five seconds at most. The check does not see whether there is room for a whole migration.

**Test.** `TestACheckFailsForADatabaseThatTakesNoWrite` in `test/interop`, and `TestACheckFailsForAFileThatCouldTakeNoJob` in `node/jobs/store`.

State: fixed
