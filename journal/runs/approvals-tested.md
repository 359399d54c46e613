# Approvals, listings and two cells on real processes

A model tester, who wrote none of the code, recorded what clients sent and got back while nodes failed, and checked that against the promises. It used [the earlier recorder](votes-tested.md), with [these further additions](../cases/record-approvals.patch). The runs shared seven cores with much other work, so **they judge answers, and not times.** None offered over 90 scenarios a second.

## What was found

| Finding | State |
|---|---|
| Slow links for 3 s, and then three parties' deaths, left 127 of 2,978 IDs in doubt for good, though no coordinator failed. The manual said that one must die. | [Open](../bugs/lapsed-ballots-leave-doubt.md), and the manual is corrected |
| While one party puts a run of new keys off, the others deal for every run that is given up. After 10 s of that, 1,000 keys on secp256k1 came 21 and 31 s after the fault's end. Ed25519's took 0.8 s. | [Fixed](../bugs/abandoned-runs-are-still-dealt.md) in `88e762c5`. A party then spent 5 s of CPU in place of 18, in one run each. |
| The first `races --binding bip445` made no key in 230 s, with six parties busy and one idle. The next made them in 10 s. | The same cause is inferred. |
| `unheard` named three parties for a minute after their return, while they copied signatures. | The manual now says so. |
| A cell that helped another made its own callers late for a second, in the simulator. | Fixed in `a27f3863` |

## The promises

Ten runs had about 15,400 request IDs, 12,900 jobs and 190 faults. Half of the jobs needed an approver. A second client used the same names in its own namespace. The last column is from builds with planted breaks.

| Promise | Cases | Breaks | When broken |
|---|---|---|---|
| An ID has one signature | 33,708 | 0 | 16 |
| A job has one signature and one request ID | 35,521 | 0 | Not planted |
| A job's signature is never lost | 22,173 | 0 | Not planted |
| A cancelled job has no signature | 7,853 | 0 | Not planted |
| A fraud with a stolen token gets no signature | 4,724 | 0 | 162, and 7 |
| Nor does one with the gateway's secret | 2,560 | 0 | 28 |
| The parties' journals have shares only of approved keys, paths, messages and names | 5,834 | 0 | 23 |
| A token that may only read is denied twelve kinds of change | 3,672 | 0 | 24 |
| A listing has every job that was answered as ended before it began | 93,706 | 0 | 2, 45, and 78 from a stale copy |
| It has none twice | 107,190 | 0 | 37 |
| It has no other client's | 107,190 | 0 | 400 |
| A listed job has the outcome, signature and ID that callers got | 106,875 | 0 | 52 |
| A frozen key shows its latest freeze's reason | 1,476 | 0 | 66 |
| After a freeze, not even a repeat is signed | 3,613 | 0 | 11 |
| With no coordinator failing, three deaths put no ID in doubt | 1,659 | **951** | |

The thieves raced the honest worker, and repeated their frauds during the faults. They forged, spliced, cut and zeroed approvals, bent the marks, and sent them on streams. They also sent a fraud under an ID at which the approved message was being signed. The secret got 366 further signatures of approved messages, as the manual says that it can.

## The runs

| Commit | What was tried | Result, but for times |
|---|---|---|
| `cddd42b3`, `2cbe6e53` | PostgreSQL; kills, pauses, cuts and old disks. The first was starved. | All seven went back, so newer keys got `retry`, and the checker excused 178 cases of a lost signature. The manual allows both. **Every listing by time that met such a key got `retry` too.** |
| `2cbe6e53` | Two cells on secp256k1, with a fork and old disks; a succession; slow links and then deaths | Only the doubt above |
| `a0e61d61` | Seven failovers and second primaries of the store | Held |
| `a49beb4f` | Two cells that shared their IDs out seven times; bursts at each step of the vote | Held |
| `a49beb4f` | `test/promises`: nodes, network, stops and custody with seed 7301, and cells with 7302, untimed | Passed |
| `b6df7bea` | A succession on secp256k1 with a fork; twelve power cuts with a file of jobs | Held |
| `a0e61d61` | `races --binding bip445 --scale 0.05`: `racing-draws`, `memory-clones`, `clones-race` and `changed-retries` | The first try is above. In the second, all four held, and four broken builds failed. The fifth was stopped, and four workloads were not run. |

Two more runs did not start: one was starved, and one had its secrets in memory, which a party refuses. Most runs broke rows about time or `/readyz`, and those were not traced. The peak, lying parties and the packages' freezes were not tried.

## Changes of tests

| Change | Is it as strict? |
|---|---|
| The referee's `Rewind` | Yes. It excuses only a copy from the second that already excused a crash. |
| `TestSeeds` | Yes. It judges the same hundred seeds and perhaps more. A mark may grow six times rarer unnoticed. |
| `TestACoordinatorExpectsTheWorstOnceItsNeighbourIsLate` | Yes. It fails with the fallback lane left out, at 127 ms for 140. |
| `TestCellsCarryEachOther` | It was not: a steady loss of 3% passed. It now also wants 99% in its last second. |
| [Two claims under one ticket](../loosened-tests.md#two-claims-under-one-ticket) | With one claim, yes |
| `TestABusyCrowdAsksItsCallersToSendOnTheBeat` | It is as exact, about a spacing of 24 ms in place of 16. |
| The test of sharing a load, in `coordinator/pick` | No. It now leaves its first 3.5 s unjudged, while the picker settles. |
| `TestAMomentOfOverloadStartsNoDetour` | It went with the detour. One look at an overload now moves IDs, by design. |
| The forgeries in `succession.sh` | There are more. Copies of lists of keys are no longer watched, and nothing fails if a case matches no block. All match today. |
| The other changed tests, breaks and workloads | Their removed lines were read, and follow moved or deleted code. One workload was added, and none changed. |

## The 67,000 IDs in doubt

In [that run](../where-the-time-goes.md)'s sample of misses, 909 of the 915 that ended in doubt were made before the first three machines were back. They were refused as overload, and asked for again only after three others had lost power. No four of their seats were left, which the manual allows. The other six were made with all up, and look like the first finding. The promise of 250 ms was broken throughout.
