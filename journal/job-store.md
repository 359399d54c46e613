# A job's state in PostgreSQL

**Stands.** The code is in `client/sqlstore`. Gateways have [a store of their own](jobs-at-the-gateway.md).

## Problem

With `synchronous_commit=off`, a crash made `SignJob` give a job a second signature. Behind PgBouncer in transaction mode, up to 44% of its
calls failed. It overwrote a job's earlier request ID, and had no way to say that a job was cancelled.

## Durability

The store could refuse `synchronous_commit=off`, but it is a common setting. The statement now raises it for its own transaction. Nothing
can mend `fsync=off` or an unlogged table, so those are refused. A failover to an asynchronous standby cannot be seen from a session, and the manual says so.

## Poolers

| Option | Outcome |
|---|---|
| One statement outside a transaction, as before | `lib/pq` prepares and runs it in two exchanges, which may reach different servers. `pgx` keeps it for later ones. |
| Values written into the text | Not built. `pgx` would still prepare each, and leave them on the servers. |
| Ask `pgx` for its simple mode | Not built. Every user would import `pgx`. |
| **Prepare, run and close within one transaction** | Kept. Both drivers pass behind PgBouncer 1.18 with 8 workers racing for each job. It takes five exchanges where there were two, and lets the store choose its isolation level. |

The first migration failed for one racing worker in eight. At the serializable level, its look at the catalogue was older than its lock.

The transaction later proved to need [a timeout](bugs/dead-worker-locks-its-jobs.md), and [its own `BEGIN` and `COMMIT`](bugs/pooler-keeps-cancelled-statement.md).

## The cancelled state

A new field in `JobState` would be dropped without a word by every store that users have written, and a worker of the last release would
sign the job under a new ID. So the outcome is kept where the signature goes. Any store treats that as final, and an old worker refuses it as invalid.

`never_signed` is about one request ID. A job whose ID was replaced may have a signature under the old one, so a job's first ID is
marked in its name, and any other job ends as `outcome_unknown`.
