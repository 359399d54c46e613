# A starved run of `ci` seemed to stay collapsed after its faults

**Found by** the gate, whose two `workload ci` jobs failed once. The host had withheld 1.3 and 1.5 of their four cores, on average. One kept 62% in time during its faults, and 100% after them. The other kept 91%, and then **1.4%**, which looked like a collapse that outlasts its cause.

**The host was still starving it,** though the workload's faults had ended. That job's disk was memory, and a sync of one byte still took 367 ms at 30.5 s. The harness needed 12 s to wind up after the load, where it usually needs one to three. The first 20 s were all in time, so the starvation was probably far worse than its mean. The report has no figure for each second.

**Reproduction.** A competing load of higher priority took each core in random bursts, of 60 to 250 ms on average. All runs but the first were made 14 s longer, to show the recovery. Each is a single run, with `bip445`.

| Cores | Share taken | In time: 0 to 30 s | 30 to 36 s | 36 to 50 s |
|---|---|---|---|---|
| 3 | 78% from 22 s until after the load | 84.6% | **8.4%** | |
| 3* | 43% from 10 to 30 s | 97.9% | 100% | 100% |
| 3* | 68% from 15 to 30 s | 55.4% | 99.7% | 100% |
| 4 | 85% from 18 to 28 s | 70.8% | 100% | 100% |
| 3* | 35% throughout | 100% | 100% | 100% |
| 3* | 30%, but 68% from 18 to 30 s | 67.2% | 100% | 100% |
| 3 | 40% throughout | 100% | 100% | 100% |
| 3 | 40%, but 68% from 18 to 28 s | 98.1% | 100% | 100% |
| 3 | 40%, but 78% from 18 to 30 s | 68.6% | 64.9% | 100% |
| 3 | The same, and six parties' syncs take 367 ms from 19 to 30 s | 66.5% | 100% | 100% |
| 4 | 55% throughout | 100% | 100% | 100% |
| 4 | 55%, but 85% from 18 to 28 s | 60.7% | 96.5% | 99.8% |
| 4 | 63% throughout | 97.0% | 79.9% | 85.3% |
| 4 | 63%, but 85% from 18 to 28 s | 53.9% | 35.1% | 99.2% |

\* Other work shared these cores too.

The first row has the failed job's shape and its refusals. **No run stayed collapsed.** With all cores back, calls that were due a second later were in time again. With 40 to 63% still taken, that took up to eight seconds. The last run also failed `answer_ms`, while the harness's own sends were up to 3 s late.

**Wrong guesses.**

- The failed job's pool had fallen to 828 nonces, so we suspected a trap in refill. That figure is the poorest party's, and one had been wiped at 27 s. It fell to 32 in the first row, and was full again by the end of the second and third.
- We suspected two stable states, as [on separate machines](../runs/votes-on-separate-machines.md). But at each level, a run that had collapsed ended about as well as one that had not.

**What stays.** Fourteen nodes and the harness need about 1.5 cores, even at 60 calls a second. With about one, hardly anything was signed. The workload's callers make that worse: they repeat and move without the SDK's budget, and got up to 1,400 refusals a second. So a host that takes two thirds of these jobs' cores for ten seconds will fail them again. We changed neither the workload nor its bar.

State: no bug
