# The parties witness `sqlstore` too

**Stands.** The code is in `client/sqlstore/writer.go`. It extends [the gateways' witness](job-witness.md).

## The problem

[A snapshot that was restored in place](bugs/sqlstore-restored-in-place-signs-again.md) had `SignJob` sign its lost jobs again. Nothing beside a database can tell that from a restart.

## Options

Only the chosen ones were built.

| Question | Chosen | Rivals, and why they lost |
|---|---|---|
| Witness it, or close it to new jobs | Witness | Closing deletes code, but stops every program that uses it, and callers with their own secrets have no gateway to move to. Refusing after each restart teaches programs to accept losses blindly. A process's own memory misses a restore that it did not live through. |
| How the store reaches the parties | The context of `Swap` | A second interface is lost on a store that a program has wrapped, and a new method breaks every `JobStore`. |
| The call | Two fields of `MaySign` | Any stranger can make a client key, so a call of its own would have to ask the parties about the client first all the same. |
| Who has the store's key | The SDK | A coordinator that had it could stop the store at every other. So each party checks each mark's signature, where a gateway gives a password once. |
| The writer | A process, with one row | A counter that the store raises lets a stale copy pass the mark. A writer for each `Store` gives a row for each job, since the manual makes one for each. |
| When | After the outcome's commit, in rounds that jobs share | A mark within each swap would make a process's jobs take turns at one row. The mark's transaction must find the outcomes, or a restore between the two would pass. |
| Room at the parties | One account for all clients, whose oldest mark goes | A quota that refuses lets one tenant, or a suite of tests that makes many tables, stop every new store for good, and a handover too. Eviction at worst leaves a store as it was in 0.8.0. The kind of a mark is under its signature, so that nobody can move a gateway's there. |
| `AcceptLoss` | It stores the time, which excuses the marks made before, and ends the writers born before | A new identity would be undone by a snapshot from just before the acceptance. |

## Cost

`BenchmarkJobs` in `test/interop`, 1,500 jobs, once each, with the whole cluster and PostgreSQL on three cores of a busy machine. The newer build has this release's other changes too.

| Workers | `fb8e83db` | Witnessed |
|---|---|---|
| 1 | 15 ms a job | 26 ms |
| 256 | 455 jobs a second | 379 |

`CancelJob` no longer gives a finished job's outcome with no cluster, since a stale copy may hold a second one. The table gains a row for each process, which nothing deletes. The product gains about 350 lines.

## What is left

- The first jobs after a restore are signed at the parties and stored, though not given. The table is then spoiled for workers of every release, until `AcceptLoss`.
- Jobs that a program on 0.8.0's SDK ends have no mark. Nor have those of a program's own `JobStore`.
- A dishonest coordinator can hide marks. Any client can push other stores' out with 2,048 of its own. Either does harm only together with a restore.
- A snapshot from before the table was made is another store. So is one of a table that no worker of this release has used, once another's dump is loaded into it.
- If the lost server's clock was ahead, `AcceptLoss` must be repeated once that time has passed.
- The guesses of `descent.go` remain, so a promotion that lost nothing still needs `AcceptLoss`.
