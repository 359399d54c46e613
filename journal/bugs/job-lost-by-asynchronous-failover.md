# `SignJob` can sign a job twice after a failover to an asynchronous standby

**Found by** a model, reading the journal.

The promoted server lacks the job's last commits, so the next worker finds no row.

**Why there is no fix.** That worker has the job's ID, key and message, an empty row and a healthy cluster. So has the first worker of a new job, which must sign. Only the cluster could tell them apart,
and it remembers a name only under its stamp, which was in the lost row. Remembering bare names would not survive parties that are rolled back, which is why stamps exist.

Nor can the first worker hold back. An asynchronous standby that is cut off, which is the one that loses commits, is not listed on the primary, and looks like no standby at all. Making the primary
wait for a standby is `synchronous_standby_names`, and with that set [the store checks each commit](job-commit-cancelled-before-standby.md).

**Test.** `TestAJobOutlivesAFailoverToAnAsynchronousStandby` in `test/interop` shows it, and is expected to fail.

State: no fix
