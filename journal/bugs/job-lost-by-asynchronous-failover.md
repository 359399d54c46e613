# A job could be signed twice after a failover to an asynchronous standby

**Found by** a model, reading the journal.

The promoted server lacked the job's last commits, so the next worker or gateway found no row.

**Cause.** A store could not tell a server that has all its commits from a copy that may not.

**Fix.** The table has a mark, which every transaction checks first: the cluster, the database and the transaction that wrote the mark, and unless there are synchronous standbys, the server's timeline and [addresses](standby-at-same-port-signs-again.md). A promotion starts another timeline, and a restored dump writes the row in another transaction. The store then refuses every job until its owner runs `jobs accept-loss`, or calls `sqlstore`'s `AcceptLoss`. A gateway also remembers its own last commit, and marks a store that has gone back behind it.

Two stricter fixes lost. Refusing every server that could have a standby would refuse a stock PostgreSQL, and everyone would waive it. Stopping after every promotion would end the automatic failover of those who have synchronous standbys. So [some restores still pass](restored-job-store-signs-again.md).

**Cost.** Without synchronous standbys, a planned switchover stops jobs too, until the loss is accepted. So does `pg_upgrade`. Each transaction has one more statement, and `oncesig_jobs` one more row. A table of 0.6.0 is guarded from its first use by this release.

**Test.** `TestADatabaseThatMayHaveLostJobsWaitsForItsOwner` and `TestAGatewayThatSeesItsStoreGoBackStopsThemAll` in `test/interop`.

State: fixed
