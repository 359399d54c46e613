# `SignJob` gave a job two signatures after failover to a synchronous standby

**Found by** a model tester (the job store).

The link to the standby stalled, and a watchdog cancelled the waiting commits. PostgreSQL reports those as done, with a warning that `database/sql` hides. The standby was promoted without them.

**Fix.** The message that commits also waits until as many synchronous standbys as the server needs have flushed the log that far, and fails after 5 s. A cancel of that wait is an error.

Reading the warning would take each driver's own hook, set by the user. A check in a second message might reach another server. Replication slots show their position to every user, but not every standby has one.

**Cost.** With synchronous standbys, the store's user needs `pg_read_all_stats`, and is told so. Under load, a swap may wait for one more round trip to the standby.

**Test.** `TestACommitThatTheStandbyLacksIsNoSuccess` in `test/interop`.

State: fixed
