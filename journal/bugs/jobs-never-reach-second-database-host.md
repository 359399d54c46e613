# When the database's first host loses power, gateways never reach the promoted standby

**Found by** a model tester.

**Steps.** List a primary and its synchronous standby in `jobs.postgres`, as PostgreSQL's manual does: `host=A,B target_session_attrs=read-write connect_timeout=10`. Make A drop all packets. Promote B.

**Result.** 36 of 36 calls in 45 s got `retry`. The log blames B too, with "dial error: timeout". It is the same with no `connect_timeout`. With `connect_timeout=2`, which no page mentions, jobs are signed after 4 s.

**Cause.** Connecting uses the transaction's context, which ends after 5 s (internal/node/jobs/store/postgres.go, store.go). pgconn tries hosts in order, so A takes all of that, every time. A name with two addresses goes the same way.

**Test.** `jobs-never-reach-second-database-host.mjs`, for `test/open/run`.

State: open
