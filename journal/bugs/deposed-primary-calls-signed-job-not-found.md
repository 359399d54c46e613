# After a synchronous standby is promoted, a gateway at the old primary calls signed jobs `not_found`

**Found by** a model tester.

**Steps.** Gateway 1 uses the primary, and gateway 2 its synchronous standby, as at two sites. In a quiet spell, the link between the databases falls silent. Promote the standby, and sign `payout-7` through gateway 2. Look it up at gateway 1, with key and message.

**Result.** `not_found` ("there is no such job") in 10 of 10 lookups, from 2 to 12 s after the signature was returned. Both packages and the SDK take that as final. By the code, it lasts until something is written at the old primary, or `wal_sender_timeout` (60 s) passes.

**Cause.** `AwaitStandbys` (internal/caller/job/durable/durable.go) compares the standby's *last reported* `flush_lsn` with the local one. A lookup writes nothing, so that stale report passes, and proves nothing about who is primary now.

**Test.** `deposed-primary-calls-signed-job-not-found.mjs`, for `test/open/run`.

State: open
