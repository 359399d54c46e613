# A standby that a gateway has refused passes once PostgreSQL is restarted, and signs lost jobs again

**Found by** a model tester.

**Steps.** A lagging asynchronous standby starts at another address without `standby.signal`. The gateway is restarted with that address, and refuses a job, naming `accept-loss`. Restart PostgreSQL cleanly. Send the jobs again.

**Result.** Another signature for the signed job, and a signature for the `never_signed` one.

**Cause.** The refusal is stored nowhere. `Guard` (internal/caller/job/durable) rests on `pg_last_wal_replay_lsn()`, which a clean restart clears. `postgres.run` writes `path = 'lost'` only if `p.furthest().undone()`, which is never so for a gateway that has just started. By reading, `sqlstore` never stores it either.

**Test.** `refused-standby-passes-after-restart.mjs`, for `test/open/run`.

State: open
