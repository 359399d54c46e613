# A relative `passfile` is not sought beside the configuration, and is silently skipped

**Found by** a model tester.

**Steps.** Put `pgpass` beside the gateway's configuration, like its secret and tokens, and write `passfile=pgpass` in `jobs.postgres`. Start the gateway from `/`, as systemd does.

**Result.** Every job gets `retry`. The log says "password authentication failed", and does not name the file. `doctor`, run in the configuration's directory, exits 0.

**Cause.** Only `jobs.file` is resolved (internal/node/config/config.go). pgconn opens `passfile`, `sslrootcert`, `sslcert` and `sslkey` from the working directory, and ignores a passfile that it cannot read (internal/node/jobs/store/postgres.go). So one that root alone may read is skipped in the same way.

**Test.** `database-files-not-beside-configuration.mjs`, for `test/open/run`.

State: open
