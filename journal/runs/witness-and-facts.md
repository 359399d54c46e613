# Checking the witness of jobs, and the facts across epochs

These ran on `3fe857a9`, on a 32-core machine that other work shared. Models wrote the scripts, and none had written the code that it tested.

## The testers' scripts

| Scripts | Result |
|---|---|
| The 36 cases that failed at 0.7.0 | 34 hold, two of them as [adapted copies](../cases). `concurrent-freezes-pass-limit` is [open](../bugs/concurrent-freezes-pass-limit.md). So is `file-store-late-on-slower-disk`, which is about speed. |
| The three balancer cases that were in `test/open` | All hold |
| The controls of those 39 | All hold |
| The 223 cases that 0.7.0 had mended | 222 hold, twelve of them as adapted copies |
| The other one, `audit-misses-two-paths` | It could no longer set its scene. Its cloned party began with an empty disk, so the new gate admitted its coordinators later than the original's, and the two fell out of step. With a copy of the disk it held six times of six. A second model found that as strict: only the scene differs, and it still fails unless the audit finds every ID that was signed twice. It held once more, as did its control. |

Two older scripts, `hex-message-signed-as-base64` and `vault-health-ignores-the-job-store`, excuse the product when a sentence of the manual is gone. Those sentences were gone at 0.7.0 too, so neither can fail.

## Sagas

20,100 seeds ran, and eight failed. All eight pass since these were mended.

| Seeds | Fault | Whose |
|---|---|---|
| 10431, 17067, 19231 | [A label gets a second key, or its key is called unknown](../bugs/restored-old-epoch-hides-key-from-successor.md) | The product's. [One case of its kind](../bugs/merged-histories-hide-key-from-successor.md) is open. |
| 11826, 11896, 19756, 21099 | [A create gets no reason in time](../bugs/create-waits-over-lost-keys.md) | The product's, though the checker also demanded a key that is rightly refused |
| 3412 | [A key is demanded of a blank successor](../bugs/saga-ignores-blank-successor.md) | The checker's |

Seeds 100,001 to 103,000 then ran on `4f094d92`, and none failed. At the earlier rate about one would have, so that says little by itself.

## On real processes

One tester tried the job store: the upgrade from 0.7.0, repeated losses, parallel restores, two primaries, two cells, 330 restarts of gateways, and a wiped party with three down. Jobs went on within 1.7 s. It found [a restore of one partition](../bugs/one-old-partition-signs-again.md), and that nothing signs with every party 520 ms away. It did not try PgBouncer, synchronous standbys or the peak. `REINDEX TABLE` under load deadlocked in three runs of five, and in one of five at 0.7.0; `CONCURRENTLY` did not.

Another recorded 25,623 calls through kills, pauses, rollbacks, handovers and two cells, with no wrong answer. Its aimed cases found three faults: [freezes that are still being copied](../bugs/successor-signs-while-freezes-are-copied.md), [many slow floods](../bugs/many-floods-cost-others-signatures.md) and [a slow start](../bugs/gate-reads-all-names-again.md). It cut no network.

## The changed tests

The same two read each test and script that had been changed, and found them as strict, but for these.

- `TestAStoreThatIsRestoredWithItsGatewaysTakesNoLostJob` no longer demands that `doctor` fails while no gateway runs. Only a gateway can now tell.
- A call about freezes may take over a second on slow parties, by design.
- The break of `DoubtKeys` removes two guards, so neither is pinned alone.

Another model later read the changes to [the sagas](../sagas.md).

- Word of a lost key ends when a party stops, or when the note that gave it is deleted. That is just what the runbook says.
- The excuse for a call whose answer was lost was too wide. After one failed create, any lost disk at any time excused a second key for that label. The loss must now fall between the start of the first call and the end of the last.
- `TestASagaReplaysExactly` is weaker than it was, and stays so. Of seeds 1 to 60, two gave two traces, and none two verdicts. So a seed that fails may need a second try to show it.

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
