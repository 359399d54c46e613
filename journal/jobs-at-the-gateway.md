# Jobs at the gateway

**Stands.** The code is in `internal/node/jobs`. Its table and its SQL have been [replaced](job-store-layout.md).

## The problem

A new user's first call, with a UUID as its request ID, got 400. To sign once, a caller had to fetch a stamp, store the ID, sign within ten minutes and handle doubt. Only Go had `SignJob` to do that, at [3,760 jobs a second](transit-and-jobs.md). The parties cannot remember a bare name, since four restored ones look like four healthy ones. So the gateway remembers it, in its owner's database (rule 34).

## Choices

| Question | Chosen | Rival, and why it lost |
|---|---|---|
| Commits for a new job | Two: its ID, and then its signature | Sign first, and commit once. A cancel could then never prove `never_signed`, and two messages could both be signed under one name. Argued. |
| Sharing logic with `SignJob` | One state machine with no I/O, and two drivers | A goroutine for each job on the SDK's blocking worker. A batch would hold 1,024 stacks. Argued. |
| Waiting in doubt | Not at all. One call gives the ID up, cancels it and signs under the next. | `SignJob`'s 30 s. They save approvals, which these jobs cannot have. The price is `withdrawn` more often. |
| Where the store's identity is | In a row among the jobs, which every transaction looks for | A table of its own, or a check on connecting. Either would pass after `TRUNCATE`. |
| Who makes the identity | `jobs init`, always at random | Taking it from the configuration. A deploy script would then turn an empty database into the old one. |
| A revoked client | Any answer from the store alone waits for a fresh question to the parties, which callers share | Caching their word for a second would outlast `policy await`. Looking the request ID up proves nothing after a rollback. |
| The embedded store | bbolt, opened for each transaction under a file lock | SQLite in pure Go shares a file by itself, but is a far larger thing to build and to trust. It has since [taken bbolt's place](job-file.md). |
| How SQL is sent | One message for a transaction, with its values in hex | Parameters in a pipeline. They would save up to a fifth of the server's CPU, which goes to parsing. But a gateway that stopped between the statement and the commit would keep its rows locked. |
| An approver | Refused with a job | An approval covers one request ID, so the gateway would have to call the approver for each. |

## Speed

The load is the peak for 25 s, with a pool of a million, as JSON batches through seven gateways. PostgreSQL 15 runs on the same machine and disk, with synchronous commits and 1 GB of buffers. Names are short and nearly in order.

    scripts/bench-jobs.sh workloads/peak.json --connections 1 --seconds 25

| On 32 AMD cores, three runs | Request IDs (8 s) | Jobs |
|---|---|---|
| In time | 100% | 100% |
| p50, ms | 28, 29, 31 | 53, 57, 81 |
| p99, ms | 49, 49, 52 | 84, 91, 160 |
| Parties' CPU for a signature, µs | 223, 235, 246 | 216, 238, 249 |
| Gateways' | 93, 99, 102 | 117, 133, 137 |
| PostgreSQL's | none | 95, 108, 117 |

V was 71 to 87 µs. A job took 564 bytes at the end of a run, 67 of them in the index, and wrote 960 bytes of log. Much of that is the row's first version, which awaits a vacuum. The runs were too short to show what a checkpoint or a table larger than memory costs.

| Change, by itself | Effect |
|---|---|
| First build: a transaction begins whenever one of four connections is free | On 16 Intel cores, 3% in time, and 131 µs in PostgreSQL. A transaction costs about 1 ms before its first row, a third of it the check of the standbys. |
| A busy gateway gathers writes for up to 10 ms, and reads back only those that lost. The harness began to gather its batches in the same change. | 70% in time there, and 111 µs. Those 16 cores were full, and still miss the peak. |
| Values as base64 in one string, in place of array literals in hex | 15% less CPU in `BenchmarkJobStore`, and 4% in the whole run, which is within the noise. One of three runs without it missed, with 98.1% in time, while the host was busy. |
| The name before the namespace in the key | 4% less. Dropped, since pruning one namespace would read them all. |
| A plain `UPDATE` in place of the upsert | 5% less. Dropped, since the order of its locks and its cost depend on the planner. |

With random names and no cluster, on 8 cores, one gateway's store took 48,000 jobs a second on PostgreSQL before the change to base64, and 17,000 on a file.

## An overloaded store

Transit on `oncesig dev` keeps its jobs in a file, which takes about 10,000 a second. Offered 30,000, it signed 1,495 a second on 16 cores, and none on eight. The backlog was sized for PostgreSQL. A file took most of a second over it, and a job waits there twice.

Now a job's later writes go first. And while the oldest first write has waited 300 ms, a namespace with a transaction's worth waiting may add no more. The same loads then signed 9,980 and 4,078 a second. Each figure is one run on a shared disk, and one at 15,000 on eight cores showed no gain. In a model of the queue, the order alone finished 156 calls where the queue had room for about 1,000, and both rules filled that room.

A smaller backlog for files would have been simpler, but a slow PostgreSQL would fail in the same way.

## Faults

In `memory-clones` at a twentieth of the peak, the same batches got two signatures for one of 59,433 request IDs, and for no job, on either store.

`split-brain` and `all-rolled-back` pass as jobs in a file, at 3% of the peak with 3,000 keys, on eight cores of their own. Earlier runs of those two, and the only runs of `all-forked` and `process-faults`, shared a machine so busy that the harness sent 1 to 18 s late. They missed their bars for time, and left many jobs unsigned. No job got two signatures in any.

## Wrong guesses

- That batches which grow with load need no timer. With seven gateways, 28 connections were always free soon enough to keep the transactions small.
- That a bound on the store's queue protects request IDs. Jobs that wait for a slow store could still fill their client's share of memory, so all jobs now have half of that room.
- That bbolt notices damage. A model, testing from outside, flipped one bit in a name and got a second signature; one in a meta page undid a cancel. Records and their keys now have checksums, an absent job's neighbours are checked, and so are both meta pages. Damage to a page's header could still hide a job.
