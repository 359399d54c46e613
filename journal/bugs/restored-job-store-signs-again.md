# A job store whose files are put back can sign its latest jobs again

**Found by** a model, while fixing [the asynchronous failover](job-lost-by-asynchronous-failover.md).

A snapshot of PostgreSQL's disk, or an earlier copy of the file, takes the store's place. The jobs since then are new again.

**Why there is no fix.** The store is byte for byte one that lost power at that moment, and such a store must go on. Only a witness elsewhere can tell. A running gateway is one: it stops the store if that is short of its own last commit. But gateways keep nothing across a restart, other users of the server may take it past that commit first, and `sqlstore` has no such witness.

With `synchronous_standby_names` set, the same holds for a recovery to a point in time, and for promoting a standby that was not synchronous. The copy cannot know what its primary did later.

**Test.** `TestAStoreWhoseFilesAreRestoredWithNoGatewayRunningTakesNoLostJob` in `test/interop` shows it, and is expected to fail.

State: no fix
