# A PostgreSQL without `pg_current_wal_lsn()` took no job

**Found by** a model tester, on a stand-in for a managed service.

**Cause.** Every transaction read the server's timeline.

**Fix.** Gateways look only at marks, and at the log only if `synchronous_standby_names` is set. `sqlstore` still needs the function, and the manual says so.

**Test.** `TestAGatewayNeedsNoFunctionAboutTheLog` in `test/interop`.

State: fixed
