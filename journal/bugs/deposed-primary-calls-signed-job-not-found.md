# After a standby was promoted, a gateway at the old primary called signed jobs `not_found`

**Found by** a model tester.

The link to a synchronous standby fell silent, and it was promoted. A job was signed there. Ten of ten lookups at the old primary said that there was no such job.

**Cause.** A lookup wrote nothing, so the standby's last report passed for its present word.

**Fix.** With synchronous standbys, a lookup takes a shared lock on the store's identity. That is logged, so its commit waits for them.

**Cost.** Such a lookup takes as long as a write, and gets `retry` while the standbys are silent.

**Test.** `TestAGatewayShowsNothingThatTheStandbyLacks` in `test/interop`.

State: fixed
