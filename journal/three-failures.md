# Where a triple failure's late calls wait

**Stands.** The code is in `internal/coordinator/flight`.

`machines-lose-power.json` missed its bar of 99.7%, and at times the promised 99%. A simulation of it did not. So a throwaway build logged each stage of each late call in the SDK, the coordinator and the parties, on real processes at half the peak.

## What the traces showed

A coordinator hedged about 80 ms after a fault. The far party's silence cannot be seen in under 50 to 75, so there was little to gain there. Most time was lost after that: a hedged batch took 120 to 180 ms on a lane of 72.

| Seen | Change |
|---|---|
| A backlog left in batches of up to 512, each one job on one core at every hop | It leaves in even parts of 96 or more, and never smaller than two thirds of the load's usual batch |
| Nodes stayed on one to four threads through the backlog, beside idle cores | Six more signing jobs than threads bring all the threads at once |
| A survivor that was 15 ms late ended the outage, and the hedge came after 130 ms | A party is late if it is twice as overdue as the promptest four |
| A hedge could wait for the next sweep and the next beat | Sweeps are 4 ms apart once a party is quiet, and a hedge leaves at once |
| A call that moved waited 15 to 25 ms for the standby's beat | It is sent at once, if its coordinator has failed |
| The SDK left survivors whose forecast had leapt, and threw away tries that were 90 ms old | A coordinator that reports a failover keeps its tries |
| Up to a fifth of the late calls had moved to a standby that was dead too | [Standbys must speak first](unproven-standbys.md) |
| A request that avoided a rival's referee flew on a lane with a dead member, and waited 366 ms | A lane with a silent member is no way round a party |

## The result

`bin/oncesig-harness run workloads/network/machines-lose-power.json --seconds 50`, with 6,000 keys, ran in turns on one 32-core AMD EPYC. "After" also has [the changes to recovery](recovery-gives-way.md). Shares are of the worst 10 s.

| Build | First tries | Retries | JSON | p50, p99, ms | Unsigned | Cost, V | CPU that the host withheld, s |
|---|---|---|---|---|---|---|---|
| Before (dd980cc9) | Did not end in 100 s | | | | | | 477 |
| After (b3adf584) | 6.92% | 29.9% | 49.8% | 225, 1,180 | 401 | 4.49 | 273 |
| Before | 0% | 0% | 24.5% | 373, 22,544 | 1,603 | 4.69 | 277 |
| After | 99.05% | 99.29% | 98.90% | 102, 203 | 13 | 4.61 | 14 |
| Before | 98.44% | 98.94% | 98.66% | 116, 213 | 11 | 4.65 | 2 |
| After | 99.23% | 99.64% | 99.14% | 94, 195 | 12 | 4.48 | 2 |

In the one quiet pair, half as many calls were late at the worse fault. **The bar of 99.7% is still missed.** No machine was quiet for long enough to time each change by itself.

In the simulator, with callers at their sites, all 35 triples keep 99.7%: `TestCallsStayInTimeWhenAnyThreeMachinesLosePower`. Its messages cost no CPU, and none is lost.

[A later page](failover-backlog.md) has three runs of the whole workload, and the next changes.

## The calls that stay unsigned

Of 19 in one traced run, 18 were JSON calls. Those caught by a power loss have [no call ID, and lose their coordinator and a signer together](bugs/unsigned-id-ends-in-doubt.md). By estimate that is 25 to 70 ms of the dead coordinators' JSON calls, or 3 to 9 for each fault, so the workload's bar of five cannot be met while that bug stands.

The one SDK call that we traced had raced a retry of its own ID. Its second try lost time on a dead lane, as above, and the retry's takeover then displaced its call ID.

## What failed, or was not built

| Option | Outcome |
|---|---|
| Give a [withheld batch](bugs/withholding-parties-make-calls-late.md) up after 29 ms in place of 83 ([patch](three-failures-impatient.patch)) | The simulator rose from about 90% to 93 to 97%. Real processes that were short of CPU hedged sound batches up to four times, and the penalties kept them on far lanes for seconds. Undone. |
| Let hedges share the limit on early dispatches with calls that move | Those used it up, and a hedge waited 9 to 13 ms in place of 2 |
| In an outage, hedge even onto a lane whose members have just stumbled | `jitter` missed on two seeds of ten, with 98.50 and 98.82%. Undone, and all ten met the bar, the worst with 99.15%. On nearly the same code, three seeds rose from 98.84, 99.38 and 99.80% to 99.53, 100 and 100%, and seven kept their share. The runs above still had it. |
| Split jobs, and keep large batches | Argued: it takes a change in three kinds of job, and no hop can begin before a whole batch has arrived |
| Heartbeats every 8 ms | Not built. It gains about 8 ms, and would cost a quiet cluster about a tenth more CPU. |

We had guessed that noticing the failure was the main cost, and that half the peak on half the cores would behave like the peak. It is much shorter of CPU, since most costs are for each batch. With every thread always on, such a run was no better.
