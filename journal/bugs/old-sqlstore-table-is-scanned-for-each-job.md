# A `sqlstore` table from 0.4.0 was read whole for each job

**Found by** a model tester: 600 ms a job at a million rows. 0.8.0 took 350.

**Cause.** `pg_client_encoding()` is a `name`, so the job's decoded text had the collation "C". Such a table's index has the default one.

**Fix.** The text has the default collation, through a subquery, and so yields to the column's. A bare `COLLATE` passed the tester's script, and would have had every newer table read whole.

**Test.** `TestNoReleasesTableIsReadWholeForAJob` in `test/interop`.

State: fixed
