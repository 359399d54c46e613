# Calls were late when links began to lose many packets

**Found by** [runs of `udp-shut.json`](../failing-sooner.md#what-is-left) and [of the links alone](../tcp.md).

**Cause.** Parity, and the trial of TCP, followed a five-second average of loss. The trial then takes 800 ms, and meanwhile the window is cut, since the loss may be a full path's.

**A first step.** A loss that is far above the usual one for 150 ms now replaces the average. `TestTheMeterFollowsASuddenLoss` shows that. These are the means of 20 seeds of the links' model, as the time for which messages were over 40 ms late.

| Loss, and delay each way | Before | After |
|---|---|---|
| 15%, 10 ms | 370 ms | 254 ms |
| 15%, 35 ms | 1,072 ms, and one message took 3.5 s | 594 ms, and 0.7 s |
| 30%, 10 ms | 651 ms | 340 ms |
| 30%, 35 ms | 1,289 ms | 798 ms |

That left three faults.

| Fault | Fix | Now |
|---|---|---|
| The promise allows 100 ms of late calls | [Scattered loss gets parity at once, and costs no window](../two-kinds-of-loss.md) | 3, 63, 9 and 63 ms in the four rows above |
| At a steady 15%, one seed in eleven had a p99 over 115 ms | The same | None of 50 does |
| With UDP shut and 1% loss, a busy link across 70 ms fell seconds behind | It opens [up to 64 pipes](../two-kinds-of-loss.md#more-pipes) | It keeps up |

**Tests.** `TestASuddenHeavyLossMakesFewMessagesLate`, `TestHeavyLossIsCoveredByParityOnMoreSeeds` and `TestAPauseCostsALossyLinkNoParity` in `internal/host/datagram`. The pipes need a real kernel and real time, so only `BenchmarkBadPath` shows them.

State: fixed
