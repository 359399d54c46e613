# A job store whose files are put back can sign its latest jobs again

**Found by** a model, while fixing [the asynchronous failover](job-lost-by-asynchronous-failover.md).

A snapshot of PostgreSQL's disk, or an earlier copy of the file, takes the store's place at its address. The jobs since then are new again.

**Why it is open.** The store is byte for byte one that lost power at that moment, and such a store must go on. Only a witness elsewhere can tell. A running gateway is one: it stops the store if that is short of its own last commit. But gateways keep nothing across a restart, other users of the server may take it past that commit first, and `sqlstore` has no such witness.

A copy at another address passes too if a pooler on its machine hides that, or if it is restarted cleanly before any gateway reaches it. With `synchronous_standby_names` set, the same holds for any copy of the disk, for a recovery to a point in time, and for promoting a standby that was not synchronous. The copy cannot know what its primary did later.

A fix left to try is a file in which each gateway notes its last commit. Gateways would then need durable state.

**Test.** `TestAStoreWhoseFilesAreRestoredWithNoGatewayRunningTakesNoLostJob` in `test/interop` shows it, and is expected to fail.

State: open
