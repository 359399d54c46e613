# A dump that is restored with `--data-only` passes, even under a running gateway, and jobs are signed again

**Found by** a model tester.

**Steps.** `pg_dump -Fc`. Sign one job, and cancel another. `TRUNCATE oncesig_gateway_jobs`, by mistake or to make room. `pg_restore --data-only`, as is usual when the table still exists or migrations own the schema. Send both jobs to the same gateway, which has run throughout.

**Result.** Another signature for the first, and a signature for the one that was `never_signed`.

**Cause.** The mark has the table's OID (`replicated`, internal/caller/job/durable/durable.go), which this restore keeps. The gateway's own witness compares only transaction numbers (`undone`, node/jobs/store/sql.go), and those have gone forward. By the code, `sqlstore` is the same.

**Test.** `data-only-dump-signs-again.mjs`, for `test/open/run`.

State: open
