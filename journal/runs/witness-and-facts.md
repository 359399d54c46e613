# Checking the witness of jobs, and the facts across epochs

These ran on `3fe857a9`, on a 32-core machine that other work shared. Models wrote the scripts, and none had written the code that it tested.

## The testers' scripts

| Scripts | Result |
|---|---|
| The 36 cases that failed at 0.7.0 | 34 hold, two of them as [adapted copies](../cases). `concurrent-freezes-pass-limit` is [open](../bugs/concurrent-freezes-pass-limit.md). So is `file-store-late-on-slower-disk`, which is about speed. |
| The three balancer cases that were in `test/open` | All hold |
| The controls of those 39 | All hold |
| The 223 cases that 0.7.0 had mended | 222 hold, twelve of them as adapted copies |
| The other one, `audit-misses-two-paths` | It could no longer set its scene. Its cloned party began with an empty disk, so the new gate admitted its coordinators later than the original's, and the two fell out of step. With a copy of the disk it held six times of six. Nobody else has checked that change. |

Two older scripts, `hex-message-signed-as-base64` and `vault-health-ignores-the-job-store`, excuse the product when a sentence of the manual is gone. Those sentences were gone at 0.7.0 too, so neither can fail.

## Sagas

5,100 seeds ran, and one failed. In seed 3412 every party of the successor is wiped before the handover, and no key can then be made. `succession run` reports that state and exits with 1, as the manual says. The saga does not read that report, and goes on to demand a key. So by reading the fault is the checker's, which is unchanged: `-saga '2-of-3 3412; succeed; wipe e2.1.3; wipe e2.1.1,e2.1.2'`.

## On real processes

One tester tried the job store: the upgrade from 0.7.0, repeated losses, parallel restores, two primaries, two cells, 330 restarts of gateways, and a wiped party with three down. Jobs went on within 1.7 s. It found [a restore of one partition](../bugs/one-old-partition-signs-again.md), and that nothing signs with every party 520 ms away. It did not try PgBouncer, synchronous standbys or the peak. `REINDEX TABLE` under load deadlocked in three runs of five, and in one of five at 0.7.0; `CONCURRENTLY` did not.

Another recorded 25,623 calls through kills, pauses, rollbacks, handovers and two cells, with no wrong answer. Its aimed cases found three faults: [freezes that are still being copied](../bugs/successor-signs-while-freezes-are-copied.md), [many slow floods](../bugs/many-floods-cost-others-signatures.md) and [a slow start](../bugs/gate-reads-all-names-again.md). It cut no network.

## The changed tests

The same two read each test and script that had been changed, and found them as strict, but for these.

- `TestAStoreThatIsRestoredWithItsGatewaysTakesNoLostJob` no longer demands that `doctor` fails while no gateway runs. Only a gateway can now tell.
- A call about freezes may take over a second on slow parties, by design.
- The break of `DoubtKeys` removes two guards, so neither is pinned alone.

Nobody else has read the changes to `TestASagaReplaysExactly` and to the sagas' checker, which [their entry](../sagas.md) gives.

## Lines

Hand-written Go that ships, as `test/size` counts it.

| Layer | 0.7.0 | Now |
|---|---|---|
| `client` | 3,521 | 3,686 |
| `internal/base` | 1,141 | 1,438 |
| `internal/caller` | 3,940 | 3,978 |
| `internal/coordinator` | 12,623 | 12,761 |
| `internal/crypto` | 7,696 | 7,696 |
| `internal/host` | 9,440 | 9,440 |
| `internal/keys` | 18,483 | 18,721 |
| `internal/node` | 17,541 | 17,367 |
| `internal/ops` | 13,526 | 13,578 |
| `internal/party` | 20,628 | 21,648 |
| `internal/peers` | 1,819 | 2,245 |
| `internal/protocol` | 4,199 | 4,411 |
| `internal/safety` | 1,164 | 1,164 |
| `internal/trust` | 5,604 | 5,787 |

The plans expected about 1,400 fewer for the facts, the waiting calls and `peers/ask`, and 500 to 700 more for the witness. The whole grew by about 2,600.
