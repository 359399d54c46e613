# A listing showed the job store's identity to every monitoring role

**Found by** a model tester, on real processes. A role of another database read `jobs.id` in `pg_stat_activity` after each of ten listings.

**Cause.** Listings, prunes, `accept-loss` and `jobs init` wrote it into the text of their SQL. Swaps bound it, which a log of slow statements shows too.

**Fix.** The identity never goes to the server. The routines take its SHA-256, and the server draws a new store's. A listing binds its key, path and name.

**Test.** `TestNoStatementShowsTheStoresIdentityOrAJobsName` in `test/interop`.

**Cost.** None. A store whose identity has already been logged keeps it.

State: fixed
