# Every answer about a job is settled, and every job has a twin

**Stands.** It replaces the poll beside the spend in [the witness](job-witness.md), and the choices about twins and prunes in [the layout](job-store-layout.md). The look that follows a poll is [now mostly saved](jobs-across-sites.md).

## The problem

Model testers got a job's second signature in nine ways. In most, the marks were current and the jobs were not. In one, the signature's own commit had not been witnessed. Rule 44 and a stronger rule 40 are the result.

## The last commit

| Option | Verdict |
|---|---|
| Replace no ID that is forgotten or in doubt | Free, but a job that was really left unfinished looks the same, and would never end. |
| A note on the gateway's disk, as in 0.7.0 | It is lost with the machine, or restored with it. |
| Show the mark's number while its commit runs | A gateway that dies then leaves a mark that no store has, and every crash stops jobs. |
| Answer once the nearest party has the mark | A site tends to lose that party, the gateway and the primary together. |
| A poll after the commit, and nothing more | The model breaks it: the gateway hears another copy's mark, and answers all the same. |
| **A poll, and then a look for the marks** | One rule for every answer. The look commits nothing, waits for a commit's turn only among twelve gateways or more, and is skipped when the poll showed no new mark. |

The wait for a poll beside the spend then added nothing, and went. That poll is still sent. If it is lost with the gateway, the store loses the ID's commit, and the spend gets through, a cancel can say `never_signed` of a signature that the parties have and no caller was given. Only a poll before the spend would close that, for one more trip, and [one now does](bugs/never-signed-misses-unwitnessed-id.md).

## A restore beside busy gateways

| Option | Verdict |
|---|---|
| Lock the required marks | Two gateways deadlock. |
| A writer's first transaction locks the table | It waits for autovacuum, and all gateways wait behind it. |
| A new mark is made by an `UPDATE` of the identity's row | A restore that commits its `DELETE` first can still leave the second new writer's mark. |
| **Lock one's own rows; a new writer waits for the transactions in `pg_locks`** | Nobody else waits. |

## Lost rows in listings

A count for each transaction cannot serve a listing by key, and a count by `doctor` comes too late. So twins have the same three indexes as ended jobs. They keep the time at which the job began, since to change it would write each twice.

## What it costs

`scripts/bench-jobs.sh workloads/peak.json --keys 1000 --connections 1 --seconds 8 --scale 0.02`, which is 600 jobs a second through seven gateways, three times in turn with `fb8e83db`. Everything shared four cores of a machine whose load was 200 to 280, and a busy disk. So the times are rough, and the new code's runs met the slower syncs. Nothing was run at the peak.

| | `fb8e83db` | Now |
|---|---|---|
| Median, ms | 119, 133, 109 | 252, 154, 152 |
| p99, ms | 223, 270, 252 | 721, 291, 279 |
| The slowest test sync, ms | 12, 15, 9 | 51, 39, 44 |
| Nodes' CPU for a job, µs | 2,844, 2,902, 2,925 | 3,003, 2,790, 2,953 |
| PostgreSQL's | 817, 878, 821 | 1,374, 1,209, 1,200 |
| Bytes of its log | 1,476, 1,500, 1,449 | 2,074, 2,082, 2,014 |
| Bytes stored, of 40,000 jobs with names of 36 | 504 | 808 |

So a job takes some 20 to 45 ms longer nearby, and a whole trip longer where the fourth party is far. `BenchmarkJobStore` varied by a factor of two between runs, and showed no difference beyond that.

## The seeded test

`TestAJobHasOneOutcomeWhateverHappensToItsFile` puts real gateways, witnesses and files through restores, copies, damage, prunes, a failed cell and a successor. The parties are a model. At `fb8e83db`, 31 of its 100 seeds fail, by six of the bugs: a pruned job, a lost last commit, a restore that meets a journal, a stale copy's lookup, a damaged job's batch, and an old epoch's denial. 500 seeds now pass. The seed fixes the faults and delays, and not the order of goroutines.

Its first form mixed a backup with the pages of two commits, and failed on the new code too. No journal has two, and no second commit follows a `cp`.

## Wrong guesses

- That a transaction could store its mark first, and then seek the others. Its new number would then pass for its own last one.
- That each connection could enrol when it was first needed. A second one is needed just when the first is slow, and it waited for that. A gateway now enrols all four at once.
- That a transaction has ended once `pg_locks` no longer shows it. A serializable one leaves predicate locks for as long as the waiter lives.
- That a job should keep its room in the window until it is settled. After an overload, 62,900 of 80,000 jobs were then in time, under the test's 64,000.
- That a verdict which settles late should be kept for ten seconds. With 700 ms to the parties, a job that came once a minute never got its signature. Verdicts never change, so only their number is bounded.
- That a write with no name could go to the database as a read. In a file its key comes before the head, which is damage.
