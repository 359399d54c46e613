# A silence is judged by the stalls before it

**Stands.** The code is in `internal/coordinator/judge`, and `prod` in `internal/caller`.

## The problem

A triple failure made 950 to 2,500 calls late on real processes, where the bar allows 900. We traced one call in four, and then ran one and two failures in the simulator, which no workload does. **Those made more calls late than three.** Three late parties were an outage after 12 ms, but one or two were waited for until 96 ms.

At the far site, in a quiet run, in milliseconds from the fault:

| Stage | Limit | Seen |
|---|---|---|
| The coordinator knows which lane lives | 35, the far parties' distance | 56 |
| Its neighbour's calls have moved to it, and left | The same | 65 to 75 |
| The new lane has signed | 70 more | 93 to 140 more |
| Two parties have stored that | 50 more | 57 more |
| A call is late if it was due before | -95 | -45 to 15 |

Calls due over 105 ms before the fault escape it, and the site sends 8.6 calls in a millisecond. So the limit is about 90 late calls, and each millisecond lost adds nine.

## The changes

- **Suspicion.** The judge remembers the longest stall that has ended, which halves in ten seconds. Parties are silent once their latenesses add up to twice that, and 24 ms at least. One wrong guess therefore makes it patient, and on a host that stalls it behaves as before. So does a new judge, for its first ten seconds.
- **Proof.** Machines fail together, and a far one's beats go on coming after its death. So a suspicious coordinator hedges only onto parties that it has heard from *since* the first missed beat should have left. That also ends the wait for the third party's timeout.
- **Spares.** A party without that proof is no spare seat. Otherwise the ballot declared a dead one, needed three votes in place of two, and crossed to the far site again.
- **The SDK** pings a busy coordinator that falters. If another then says that parties have failed, the calls move once that ping is 14 ms overdue.

Late calls in the simulator, scaled to the peak, as the mean of eight seeds. Each row adds to those above it.

| Machines lost | 1, 4, 6 | 2, 5, 7 | 1, 6 | 6 | 4 |
|---|---|---|---|---|---|
| Before | 284 | 276 | 600 | 600 | 868 |
| Suspicion and proof | 268 | 256 | 316 | 388 | 20 |
| Spares, and the SDK | 164 | 172 | 300 | 384 | 20 |

## The price

- On a quiet host, the first stall of 24 ms or more has one lane's calls signed twice, and the far site's take a longer way. A wrong guess is not as cheap as we thought: with a judge that began impatient, twenty seeds of `jitter` kept 99.53% on average, against 99.67%. That case begins too soon after the start to show this now.
- Such a hedge may declare only its lane. If a member then dies within the vote, its IDs are in doubt until it returns, as after any hedge that is short of time.

## Not built

| Option | Why not |
|---|---|
| Two late parties are an outage, with no proof | The far site would pick a lane with the third two times in three, by count |
| Hedge on all three lanes that may live | It triples the backlog to gain 11 ms |
| Seats count the votes for whole proposals themselves | It saves a trip of 50 ms for about 170 calls in a failure, and changes the vote |
| Parties check a backlog outside their step ([patch](unlike-a-stall-offload.patch)) | In one real trace each, the middle party's step fell from 73-99% busy to 18-74%, and the host was too noisy to show more. The simulator's `three-cut-off` lost 0.2%. |
| Huge pages for the heap, so that a killed process closes its sockets sooner | 700 MB took 40 and 56 ms to free, and 10 and 42 ms with them. But single page faults then took 47 and 63 ms. |

Tests: `TestCallsStayInTimeWhenOneOrTwoMachinesLosePower` in `internal/testing/sim`, `TestWhatASilenceMeans` and `TestAPartyIsDoubtedUntilHeardFromSinceAnotherFailed` in `judge`, and `TestCallsLeaveAQuietCoordinatorSoonerOnceMachinesHaveFailed` in `caller`.
