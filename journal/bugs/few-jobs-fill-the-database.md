# A few hundred single jobs a second took three cores of PostgreSQL

**Found by** a model tester, on real processes.

**Cause.** Each transaction was 11 KB of SQL, which the server parsed and planned anew, and a quiet gateway committed nearly every write by itself.

**Fix.** A transaction is one [stored procedure](../job-store-layout.md). Callers that overlap [share commits](../faster-jobs.md#the-database), and gateways that share a server space them.

**Test.** `TestOnlyCallersThatOverlapOrAreInACrowdWait` in `internal/base/gather`.

State: fixed
