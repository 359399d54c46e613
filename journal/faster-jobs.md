# Jobs take their steps together, within a window

**Stands.** It changes the gateway's pipeline, how [marks](job-witness.md) travel, and some of [the store](job-store-layout.md). The window and the pace have [since changed](where-jobs-wait.md).

## The problem

Users are told to sign jobs, but the figures were for request IDs. The harness could not send single jobs, and let each gateway have only 1,024 calls in 32 batches, so any delay became its own backlog. It now sends both kinds in an open loop, with random names. `scripts/bench-jobs.sh` gives PostgreSQL checksums and a synchronous standby on the same disk.

On 32 cores, one run each, with `workloads/speed/jobs-through-kills.json`:

| | `5ab77c87`: signed a second, in time, rows left unsigned | With the witness and the stored routines |
|---|---|---|
| 30,000 single jobs a second, seven gateways | 5,383, 0%, 65% | 8,760, 0%, 56% |
| The same through 30 | 308, 0%, 91% | 687, 0%, 92% |
| 60,000 in batches | 34,299, 3%, 27% | 41,551, 22%, 26% |

## The gateway

A single job had three goroutines and three timers. A batch waited for its slowest signature, and for a question about its repeats, before any of its new jobs went on.

Single calls now have no goroutine. Those of one burst of connections form an order, with one timer. A batch splits whenever some of its jobs would hold the others up: the repeats, and those that the parties answer 2 ms after the first.

## Overload

| Option | Verdict |
|---|---|
| Ask the coordinator's door for room before writing | It cannot see a slow store, and its answer is a commit old by the time that the call comes. |
| A window that aims at a job's time | A failover to distant parties lengthens that time too, and would close the window just when it is needed. Argued; `TestAFailoverToDistantPartiesIsNoOverload` holds the other to it. |
| A window that shrinks when the door refuses, or a write takes 30 ms too long | Built first. On the real disk it held batches to 27,599 a second with half of the cores idle, since every stall counted. |
| The same, but only once every first write has been slow for 100 ms | In a model at three times the limit it kept 83% in time. A small change to the commits' pace made that 50%, since the quickest write says little about the others. |
| The mean of each 100 ms, if two in a row are slow | Worse: a period holds only the short transactions. |
| **Each first write moves the window by its own rows, towards the size that would have been in time** | Chosen, with the door's refusals as before. It has no periods. A stall takes only its own jobs' room. |

In the model, after the first two seconds, 89 to 100% of what the store or the parties can do is in time. An eighth of the rows are wasted at the parties' limit, and none at the store's. With those seconds, a file kept 75 to 84%. A harsher model, in which each of four connections is slow by itself (0.3 to 1 ms a row), kept 48 to 54%: one transaction takes all that waits, and the other connections idle. The test has the connections share one server, as a busy PostgreSQL's do. Spreading a backlog over them was not tried.

It replaces the store's own rule for turning new work away, and `TestAFloodLeavesTheQueueFinishingCalls` with it. `TestAnOverloadIsRefusedBeforeItIsWritten` asks more. A window that began at 16,384 made the first 5,400 jobs late.

## The witness

Its cost grew with the square of the gateways. Each verified every other's marks, and each reply had the whole list, with sixteen names in each mark.

| Was | Is |
|---|---|
| A party synced marks in a file of their own. | They go in its log, and wait 5 ms for a claim's or a signature's commit. At the peak a signer syncs 146 times a second, where it did 330 to 383. |
| A party verified each mark. | A gateway shows once on each link that it has the key. Only marks that are passed on are verified. |
| A gateway verified each mark. | It checks a MAC. |
| A reply had the whole list, and a second said that it was synced. | It has what is new to that gateway, and comes once, unless the disk is 20 ms late. |
| Each transaction sought every known mark. | It seeks those that its gateway's own do not yet imply. |
| A mark named all that it found. | It names writers that have been quiet for 10 s. Gateways commit side by side, so naming the others shortened no list. |

The model of rule 40 is unchanged: a gateway knows as much as before, and a party drops less. `TestTheListStaysShortAndImpliesAllThatWasWitnessed` became `TestAGatewayHearsAllThatWasWitnessedBeforeItsPoll`, which also follows a reader's place through restarts.

Hash chains would have authenticated a mark's number, but not its time or its names. They were not built.

## The database

A commit has a fixed cost of 0.8 to 1.3 ms, of which a third is the kernel's. So a gateway whose callers overlap commits every 5 ms, and a busy one every 16. It waits a millisecond more for each other gateway that is committing, up to 64, and takes fewer connections. One that is refused a second connection makes do with the first. The first count was of connections and not of gateways, so seven busy gateways were each held to one.

Two layouts were tried again as bare statements, in batches of 200 on 800,000 to 1.4 million rows, three runs in turns.

| For one job | CPU, µs | Log, bytes | Heap, bytes |
|---|---|---|---|
| **Open and ended,** with no index by time on open, and no look-up at the end | 38, 41, 46 | 1,620 to 1,802 | 315 |
| One row, updated within its page (`fillfactor` 43) | 29, 31, 34 | 1,242 to 1,397 | 591 |

The second is a quarter cheaper, but would reach PostgreSQL's limit in three weeks at the peak, and cannot be split by time. So the first stays. A gateway now remembers where each open row is, which with subscripts in place of `unnest` saved 9%: 91 and 94 µs a job against 100 and 103, side by side on busy cores.

## On 32 cores

`jobs-through-kills`, cut to 22 s, as single jobs: three runs in turns with `5ab77c87`, which was given the new harness. V was 80 to 88 µs.

| | Worst of the fixed 10 s, % | p50, ms | p99 | Parties' µs | Gateways' | PostgreSQL's | Rows left unsigned |
|---|---|---|---|---|---|---|---|
| `5ab77c87` | 0, 47.9, 73.5 | missed, 197, 176 | missed | 286, 189, 183 | 716, 244, 226 | 237, 245, 246 | 65%, 10%, 3% |
| Now | 99.36, 99.90, 99.92 | 92, 85, 81 | 221, 145, 137 | 211, 208, 207 | 173, 175, 177 | 99, 96, 96 | None |

**The first of the new runs failed** its sliding window, whose figure was not kept. PostgreSQL takes 1.14 to 1.23 V, and its standby 0.19. Request IDs by the same interface cost the nodes 375 µs in one run, at another time, so a job costs about as much. On seven local cores it cost 1.15 to 1.2 times as much. The changes were not timed one by one here.

The rest are one run each, of 11 s with no fault, and all but the first miss their bars.

| Load | Result |
|---|---|
| 30,000 in batches | 100% in time |
| 60,000 in batches | 43,432 signed a second, 18% in time, 6% of rows unsigned |
| 120,000 in batches | 38,892 signed, 5% in time, 14% of rows unsigned. **The window holds the rate, but not the time.** The model has no shared CPU, where every stage queues at once. Untraced; a cap on a job's whole time, beyond the parties' distance, is next to try. |
| 30,000 single jobs through 30 gateways | 20,407 signed, 4% in time. Gateways took 426 µs a job. |
| 3,000 through 100, in an earlier build | 1,904 signed, 27% in time in the first 10 s. Gateways took ten cores, and PostgreSQL 5.5. A commit there seeks a hundred marks in two partitions. |
| 600 single jobs through seven | 100% in time, but 1.2 cores of PostgreSQL, set-up included. Few of each gateway's calls overlap. The tester's script, with three gateways, holds. |
| `machines-lose-power --callers-at-sites`, 20 s, database at site a | 69% in time, and then 56%. The far site's gateways take 140 ms in two commits alone. 1,026 answers took over a second, and the p99 was 20 s; that is untraced. |

Not run: twenty million rows under a prune (`ROWS=20000000`), `bench/vault` on PostgreSQL (`scripts/bench-jobs.sh vault`), and a load through PgBouncer at this size (`POOLER=yes`).

## What did not go

- **A repeat still commits.** Its mark is what protects a signature whose own commit no party has seen. It shares that commit with all the other calls.
- **The second commit still waits until two parties have stored the signature.** Otherwise another gateway could find it in the store, and give it, before any party had it on disk.
- **`sqlstore` has no witness.** A snapshot that is restored in place looks like a restart. Refusing every restart would be less code, but programs would then call `AcceptLoss` blindly. Marks would need a place in `JobStore` and in the stream's protocol. Once gateway jobs take an approver, `SignJob` has no use of its own.

`sqlstore` now writes in one trip, so a new job takes two where it took twelve. `database/sql` gives no rows for a message of several statements, but it does count the last one's. A write that loses must still be read, so a finished job takes seven trips where it took six.
