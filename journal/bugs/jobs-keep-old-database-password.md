# After the database's password changes, jobs stop at its next restart, and `doctor` says ok

**Found by** a model tester.

**Steps.** Use a `passfile`, as docs/jobs.md does. Change the password in PostgreSQL and in that file. Later, restart PostgreSQL.

**Result.** Jobs go on over the old connections, with no warning. After the restart every job gets `retry`, until the gateway is restarted. `doctor` reads the file anew, and exits 0 with "ok jobs". `/readyz` is 200, and `oncesig_reload_failed` is 0.

**Cause.** `pgconn.ParseConfig` reads the passfile, and is called once (internal/node/jobs/store/postgres.go). By pgx's source, the same holds for `sslcert`, `sslkey` and `sslrootcert`, so a renewed certificate is not used either.

**Test.** `jobs-keep-old-database-password.mjs`, for `test/open/run`.

State: open
