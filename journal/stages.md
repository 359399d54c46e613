# One set of times feeds the histograms, each reply and the log

**Stands.** The times are `service.Times`. `coordinator/call/stopwatch.go` and `node/jobs/stopwatch.go` fill them, and `apiserver/handlers/slow.go` reads them.

## The problem

The latency histogram wrapped the coordinator, so it [left out the job store](bugs/latency-metric-omits-job-store.md). Nothing said why one call had been slow. `node/holdup` names what held up a process, and knows no call. The harness's stages come from reading every link, which no operator can do.

## The choices

| Question | Chosen | Rival, and why it lost |
|---|---|---|
| Where a request's stages come from | The one function that changes its state, on the step's own clock | A mark at each call site. Argued: a new path would go uncounted. The stages now add up to the whole by construction. |
| Where a call's time ends | Where its reply is written, for every interface | Where its request is answered. A batch's caller waits for the last of them, so all its requests count with that one's time. |
| Where it begins | When the connection's turn is queued | Built first: when its head is parsed. A gateway that is short of CPU keeps its callers in the crew's queue, which that left out. The kernel's own time of arrival would take a system call for each read. |
| The slowest party | The member with the most silence, round trip, queue and disk, at the end of the request's longest wait | The last to send its shares. Argued: all four wait for the slowest's receipt, so the last is the one farthest from it. |
| A job's times | Each job has its own, under a lock | One for each batch. Batches split, and a late job is answered from another goroutine. The stage also took the place of the flag that said whether it was at the store. |
| The histograms | Our own counts under one lock | The library's. It cannot count 1,024 requests at once, and takes two contended atomic adds for each stage. Not measured. |
| Calls about keys, and any other that has no request answered | A histogram for each method, with no stages, and one line a second in the log | The requests' own. Making 1,000 keys is always slow, so it would raise the alert and use up the sample. At first they were left out, and a slow `oncesig sign` [showed nowhere](runs/custodian-walk.md). |
| Spans for a tracing system | None; the log has the caller's `traceparent` | An exporter is a dependency, and one more address that a gateway calls. |

Both headers were checked against the W3C's texts. `Server-Timing` has only names and durations, so no caller's text is in it. A `traceparent` is logged only if it is valid, and only as far as version 00 defines it.

## What it leaves out

- The wait in the kernel before a busy coordinator's next look, which is part of a beat. Over gRPC, also the wait for the connection's reader.
- The parties' own stages. `shares` is one figure for trips, queues, disks and arithmetic.
- A `traceparent` differs for each call, so like an `Idempotency-Key` it defeats the cache of parsed heads. That was a sixth of a call's cost at the door when it was built. No workload sends one.
- The dashboard's queries run against a real Prometheus, but no Grafana has drawn them: neither Debian nor conda-forge had one.

## The cost

These are microseconds of the cluster's CPU for a signature, in 10 s of the peak with 6,000 keys on 32 cores, in three runs in turn. Before is `d7713af5`. After adds this, listings, approvals of jobs, and the reasons of freezes. The first run before was on a host that withheld CPU.

| | Before | After | Medians | Coordinators' CPU over parties', before and after |
|---|---|---|---|---|
| Streams | 433, 339, 354 | 358, 348, 351 | -0.7% | 0.653, 0.645 |
| JSON | 374, 341, 344 | 362, 357, 352 | **+3.6%** | 0.624, 0.632 |
| Unary gRPC | 447, 381, 415 | 445, 441, 432 | **+6.3%** | 0.873, 0.931 |
| Jobs over JSON | 453, 404, 408 | 414, 422, 412 | +1.6% | 0.737, 0.748 |
| PostgreSQL, for those | 109, 89, 92 | 95, 93, 92 | +1% | |

The bar was 3%, and the runs of one commit differ by more. The parties' work is all but unchanged, yet in JSON's runs their CPU rose by 3% too. With them as the yardstick, the last column gives 0.5% of the whole for JSON, 0.6% for jobs, and 3.1% for gRPC.

So gRPC's is real. In `BenchmarkAPI` a call had 8 more allocations and 1,300 more bytes, where JSON had none and 270. Every reply then had the trailer, and now only one that is slow or traced does. That took the allocations back to 92 a call. The cluster was not timed again.

### The features alone

Those two commits differed in much else. So we took the features out of `323477b1` ([the patch](stages-removed.patch), with the script): the calls' times, their histograms, the header and both of the listing's indexes. A job's own stopwatch stayed, since its window steers by it. The runs were as above, three of each in turns, and all passed.

| µs for a signature | Without | With | Medians |
|---|---|---|---|
| JSON | 426, 364, 400 | 367, 363, 357 | -9% |
| Unary gRPC | 443, 416, 446 | 423, 432, 413 | -5% |
| Jobs, the nodes | 406, 399, 390 | 406, 409, 399 | +1.9% |
| Jobs, PostgreSQL and its standby | 92, 87, 84 | 103, 106, 101 | +18% |
| Jobs, in all | 498, 486, 474 | 509, 515, 500 | **+4.9%** |
| Every job approved, the nodes | | 424, 451, 428 | **+5.3%** on jobs with the features |
| Every job approved, in all | | 530, 569, 533 | **+9.7%** on jobs without them |

The first two rows are no gain: runs of one commit differ by up to 17%. They show only that timing is too cheap to see this way. By themselves, a call's notes and histograms take 190 ns, its header 96, and each of two or three readings of the clock 58. That is 0.5 µs, or 0.1% of a signature. In a profile of `BenchmarkAPI` over JSON, they were under 1% of the samples. JSON's +3.6% was therefore noise, or another change's.

**The bar is missed for jobs once the database is counted.** The two indexes cost it 16 µs and 220 bytes of log for each job, and the ranges do not overlap. Pruning reads the one by time too, so not all of that is the listing's; they were not timed apart. Approvals [miss it as well](approving-jobs.md#what-it-costs). The only waste that we found was an approval's field being set by reflection.
