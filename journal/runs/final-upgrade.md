# The upgrade to 0.8.0, the release, and the audit of jobs

A model that wrote none of the code ran these, on three cores of a machine that other work kept busy. So **they judge answers, and the times are only upper bounds.** [The scripts](final-upgrade.patch) take a commit, and build it in a fresh clone.

## An upgrade from 0.7.0 under load

The cluster has seven parties and four gateways, with TLS and HAProxy. Three gateways share a stock PostgreSQL 15, with the rights that 0.7.0's manual names, and one has a file. It follows the changelog's eight steps, but for the systemd units and the alerts. Then all eleven nodes are killed and started again.

Programs on 0.7.0's Go SDK, TypeScript and Python make about 680 calls a second throughout, and one on the new SDK adds 600 at step 8. They race to sign, cancel and look up the same jobs, some with another message. The Go programs also use request IDs, with a token and with a secret, and `SignJob` on `sqlstore`. At the end both SDKs send every name again.

Keys and paths are frozen before the upgrade, after it, and while only four parties are on each release. So only the fourth party carries some freezes and a thaw across.

| | `ef2d9f0b` | `26e121f4`, starved | The same, more starved | `18e4c5cd`, with the last fix |
|---|---|---|---|---|
| The judge's verdict | Passed | [Failed](#the-runs-that-failed) | [Failed](#the-runs-that-failed) | Passed |
| Calls | 214,690 | 375,129 | 449,399 | 224,526 |
| Request IDs signed; of those, by 0.7.0 | 17,065; 5,586 | 32,256; 8,850 | 37,654; 7,758 | 17,903; 6,077 |
| Jobs signed in PostgreSQL, the file and `sqlstore`; of those, by 0.7.0 | 33,162; 10,135 | 49,714; 6,909 | 55,490; 6,932 | 34,382; 9,796 |
| Outcomes that were given again | 122,449 | 159,854 | 149,827 | 127,158 |
| Names with two outcomes; signatures lost or invalid | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Calls to sign under a freeze; of those, signed | 19,759; 0 | 39,532; 0 | 48,091; 0 | 21,030; 0 |
| Denials with no freeze | 0 | 0 | 0 | 0 |
| Ended jobs that the listing lacks or repeats | 0 | 2 | 0 | 0 |
| Unanswered IDs that were then cancelled, and stayed in doubt | 0 | 28 | 16 | 2 |
| The longest pause, in seconds: IDs; jobs in PostgreSQL; in the file | 0.9; 4.1; 6.3 | 1.7; 10.3; 28.8 | 4.3; 11.7; 24.9 | 0.8; 3.2; 4.9 |

In the starved runs, 0.7.0 already refused about a tenth and a half of its jobs before any step. The pauses for jobs include the script's own steps. IDs that had no signature got `outcome_unknown` once their parties had restarted, as the manual says. Afterwards the old programs also made, found, listed and derived keys and signed batches, and Go's froze and thawed. `doctor` passed on every node, and the backup and the audit carried on from 0.7.0's. No command, flag, setting or Go name of 0.7.0 is gone.

The judge caught each of three faults that were put into the record: a cancel after a signature, a signature under a freeze, and a lost signature.

### The runs that failed

| Commit | What happened | Whose fault |
|---|---|---|
| `408e4cc1` | 0.7.0's `doctor` called its store too slow, at a load average of 270. No node had been upgraded. | The machine's |
| `ef2d9f0b` | It waited two minutes, with jobs stopped, for `status` to say "can sign" after the fourth party. A new gateway says "is up" until the store is migrated, which is the next step. | **The changelog's;** mended |
| `ef2d9f0b` | 728 calls of `SignJob` ran out of time in their own database, and the judge took that for a wrong answer. | The judge's. The manual says to call again. |
| The same run | Two IDs were still in doubt four minutes later, with all seven up. Each had got no answer just after the restart, and was then cancelled. | The judge's. `go doc ./internal/coordinator/ballot` lists that case. The record shows no ballots, so this cause is inferred. |
| The same run | Four jobs answered `cancelled`, and were in no listing. Their cancels had got only `retry` from 0.7.0, so they had no outcome. | **The changelog's,** which now says to repeat such cancels. The script does. |
| `ef2d9f0b`, twice | The script that kills migrations sent no job to begin one, and then lacked its build of 0.6.0. | The script's |
| `26e121f4` | `CancelJob` gave one job the outcome `outcome_unknown`, and the judge did not count that as final. | The judge's |
| The same run | Two more jobs with a cancel that 0.7.0 left unfinished were not listed. The script had replayed their conflicting message, and so did not repeat the cancel. | The script's |
| `26e121f4`, beside the tests of stored data on the same cores | In the replay, 17 jobs of the file, sent at one moment by 0.7.0's SDK, got `retry` for all of their 20 s. Transactions took up to a second, and the gateway called its store too slow on and off. The next replay signed all 17. | Starvation, most likely. **Why no try of theirs fell between the slow spells is not traced.** The limit was not changed. |

A second model read each change to the judge. It is looser in one case, an unanswered ID that was then cancelled, and nothing checks that this doubt ends when the stamp closes.

The changelog also called a killed migration one that changes nothing, though PostgreSQL finishes it if only the command dies. It did not say that the new `doctor` fails each link at step 1, or to install the alerts again.

## Stored data, the README and the archive

| Check | `408e4cc1` or `ef2d9f0b` | `26e121f4` |
|---|---|---|
| `go test ./test/upgrade`: disks, backups and audits of `1aa62fc`, `f6f2fef`, `98b684d3`, `c0fd6de`, `40d7f10b`, `4d75b8c5` and `5ab77c87` | 14 tests passed | 14 passed |
| `make demo` and the README's example, in a fresh clone | Passed | Passed |
| `make test`, there | Not run | Passed |
| `make dist` for linux-amd64, and the example from the archive's own README, outside the clone | Passed | Passed |

Both packages had said 0.6.0 since that release. They now say 0.8.0, and a test ties them to the changelog.

## No job is signed twice: what that work had to show

| Item | Evidence | Result |
|---|---|---|
| The testers' scripts and their controls pass | [The final check](final-check.md) | See there. At `26e121f4`, one script and its control saw no job within 15 s of a crash of PostgreSQL. That is not traced, and did not recur. |
| Each named fault has a page | 28 pages in [bugs](../bugs/README.md), all fixed. The switchover is on the page of the second address, and UTF-16 and CR on that of the token file. | Holds |
| Each has a test that fails without its fix | [Below](#tests-without-their-fixes) | Seen for all but three |
| Three gateways under load go through a snapshot of store and gateways, an asynchronous failover, two primaries and a restart of all seven. No job has two outcomes. | `TestNoJobHasTwoOutcomesWhateverHappensToItsDatabase`, on real PostgreSQL: 2,098 and 2,520 jobs, and 25,019 with ten times its workers. At `26e121f4`, 1,894 and 15,248. That is under 300 a second, so none of this was at the peak. | Holds |
| Where nothing was lost, jobs go on within five seconds | The same runs, after a crash, a switchover and the restart | At most 0.25 s |
| Stores of every release migrate whole, also when killed halfway | 0.6.0 and 0.7.0, the two that had stores, each signed 20,000 jobs into a file and 20,000 into PostgreSQL. The file's migration was killed at three sizes, at the journal's removal, and before and after the rename. PostgreSQL's was killed at the server, and at the command. It ran at `5206b751` and `26e121f4`, as did 54 tests of the stores at the second. | Every job kept its signature |
| `make demo` and the README's example run | Above | Holds |
| `workloads/peak.json` runs as jobs | Single runs. At `26e121f4`, 29,880 a second, all in time, with a p99 of 152 ms. An earlier one, whose host withheld eight cores, had 39% in time and no wrong answer. | Holds |
| The witness's cost is recorded | [Three runs in turns with 0.7.0](../job-witness.md#what-it-costs): 14% of the parties' CPU at the peak, and 80% at 300 a second. It has [since got cheaper](../faster-jobs.md#the-witness), and was not timed by itself again. | Holds |
| Someone else has tried to break it on real processes | [A tester of the store](witness-and-facts.md#on-real-processes), who found one fault, now fixed; [36,000 jobs under faults](votes-tested.md); and this page | Holds |
| The model has cancels, replaced IDs and dropped marks; gateways' guesses are gone; users migrate once | `internal/node/jobs/witness/model_test.go`; one `jobs migrate` above | Holds |

### Tests without their fixes

| Faults | How the fix was taken out | The test |
|---|---|---|
| The old primary, the snapshot, `VACUUM` and `sqlite3`, no checksums, the cell that is known dead | Planted breaks, which CI runs | Fails |
| The doubled `Idempotency-Key`, the token file's heading, the empty `label` | The commit before `1c5998fc`, with its tests | Fails |
| The three that one question to the parties mends | The commit before `2956f32a`, with its tests | Fails |
| The packages' thin link, dropped connections and cut replies | The commit before `3da99a3a`, with its tests | Fails |
| The unfinished job, UTF-16 and CR, `jobs.id`, the read-only primary, the mounted file | By hand, at `ef2d9f0b` | Fails |
| The balancer's resends, names, ports, and three open cases | By hand, in `deploy/haproxy.cfg` | Fails |
| HAProxy 3.3 | It has the fix and the test of the names. CI has only 2.6, and 3.3 was not run again. | |
| The second address and the switchover, the functions about the log, going back with a kept file | Not tried. The first two were mended by deleting code, and the last by a sentence of the changelog. Each has a test that passes. | |

### What is left of `sqlstore`

**`SignJob` still signs again if its own database goes back to a snapshot at the same address.** It also still stops after every promotion, and needs `pg_current_wal_lsn()`. The manual and the package's comment said all this, but the fault had no test, page or line among the known issues. [It now has](../bugs/sqlstore-restored-in-place-signs-again.md), and the test gets the second signature on real processes.

The work was to witness the gateways' store, and its plan left `sqlstore` out on purpose. So no job at a gateway is signed twice, within [the witness's limits](../job-witness.md#what-is-left), but that is not true of every job.
