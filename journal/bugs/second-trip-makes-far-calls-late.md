# The trip that stores a signature makes calls late where the first trip was already long

**Found by** the timed tests, when [rule 30](../stored-before-given.md) was built. Earlier runs on separate machines had already missed when three of them failed at the peak: [84% on 4 cores](../../docs/performance.md#performance-across-sites), and [92% on 8](../runs/promise-runs.md#at-the-peak-on-8-core-machines) with one fault after another.

A signature goes back to two parties before it is given, and the SDK's goes back to its coordinator first.

## What the late calls waited for

We had suspected the disks. A build that timed each stage showed that a sync took 1 ms, and that the trip took 25 ms to begin. Publishing had been built when no caller waited for it.

| Wait | Now |
|---|---|
| The SDK's word lingered with its requests, for a median of 10 to 17 ms | It leaves at once, in a batch of its own |
| The sums waited for the next batch, or the one after | They leave once all are taken, or 4 ms after the first |
| A party read them only when it woke for something else | It wakes for them |
| A near party that had not signed heard with every fourth batch | It hears with the members |
| Hand-overs were paced, though their callers waited | Those move at once if their coordinator is gone |
| A frozen party still made its coordinator look quick | It counts as far |

`bin/oncesig-harness run workloads/network/machines-freeze.json --seconds 30` ran on one 32-core machine, in turns. The build had all but the fourth row.

| | Before | After |
|---|---|---|
| First tries in time, in the worst 10 s | 91.58, 98.50, 98.38% | 99.36, 99.32, 99.28% |
| p50, ms | 139, 119, 130 | 103, 103, 97 |
| p99, ms | 369, 219, 227 | 193, 195, 199 |
| CPU for a signature, µs | 382, 366, 375 | 378, 375, 376 |
| Seconds that the cores waited for their host | 101, 10, 13 | 21, 6, 5 |

## What is left

That keeps the promise, but not the workload's own bar of 99.7%. The calls that are still late were under way at the fault. They wait for it to be noticed, for a second attempt, and then for up to 50 ms to the second nearest party that is left.

| Case | Bar | Now |
|---|---|---|
| `machines-lose-power.json`, one run | 99.7%, and 5 unsigned | 97.7% at its second fault, and 14 unsigned |
| `far.json`, with three of its continents' parties down | None | A median of 320 ms |
| `slow-machine.json`: JSON callers that stay with the slow machine | None | 84% of all JSON calls |
| All that one coordinator sends is 150 ms late, and its callers stay | 97.5% of all calls | 66.7%: none of that coordinator's |
| Every process stalls for up to 90 ms, twice a second | 99% | About one seed in twelve misses, with 98.6 to 98.8%. The cause was not traced: 42907836 had the trip and none of the changes above, and its worst of 24 seeds had 99.12%. |
| The last four parties' links are full | 16,000 a second in the worst second | Some seeds miss |
| An SDK is 70 ms from its only coordinator, and a connection breaks | No call late | Some of that connection's calls are late |

To remove the trip, the members would have to add up and verify each signature themselves, and the SDK's word would still have to travel. The runs on separate machines were not repeated.

Tests of the fixes: `TestATakenSignatureDoesNotWaitForTheNextBatch` and `TestANearPartyHearsOfSignaturesAsSoonAsTheMembers` in `internal/testing/sim`, and `TestHandOversWhoseCallersWaitAreNotPaced` in `internal/caller`.

## What no fix can meet

[Later work](../three-failures.md) shortened the failover, and `jitter` meets its bar. One test is still expected to fail, since it allows less time than its trips take.

| Case | The least that a call takes | What must hold meanwhile |
|---|---|---|
| `one-machine-sends-late` | Its coordinator sends the batch and then the signature, each 150 ms late: 300 ms | 65% of all calls are in time |

We tried having a coordinator that is behind [refuse new calls](../behind-refuses.patch). In `one-machine-sends-late` the same 66.7% were in time, and about 16,000 calls were refused that would have been signed. Callers that can move already do: with SDKs at seven machines, a mean of 58 calls were late with the patch and 57 without, where the promise allows 93. It was not kept.

A broken connection to a far coordinator made calls late too, until [votes](../votes-callers.md) took away the SDK's second trip to it.

[The manual](../../docs/performance.md#three-sites-on-one-machine) has the latest runs.

State: open

`jitter` used to miss on a few seeds. After the changes to final answers and to copying it met its bar on all of 90, the worst with 99.20%, so it must now meet it. We did not find which change did that, and it may be luck.
