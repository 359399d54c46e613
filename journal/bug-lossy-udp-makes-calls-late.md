# Calls are late when links begin to lose many packets

**Found by** [runs of `udp-shut.json`](failing-sooner.md#what-is-left) and [of the links alone](tcp.md).

**Cause.** Parity, and the trial of TCP, followed a five-second average of loss. The trial then takes 800 ms, and meanwhile the window is cut, since the loss may be a full path's.

**What was done.** A loss that is far above the usual one for 150 ms now replaces the average. `TestTheMeterFollowsASuddenLoss` shows that. These are the means of 20 seeds of the links' model, as the time for which messages were over 40 ms late.

| Loss, and delay each way | Before | After |
|---|---|---|
| 15%, 10 ms | 370 ms | 254 ms |
| 15%, 35 ms | 1,072 ms, and one message took 3.5 s | 594 ms, and 0.7 s |
| 30%, 10 ms | 651 ms | 340 ms |
| 30%, 35 ms | 1,289 ms | 798 ms |

**What is left.**

- The promise allows 100 ms. In one run of `udp-shut.json` on a 32-core machine, the worst 10 s had 91% in time, when three machines began to lose 30% of their UDP.
- At a steady 15% of all packets, about one seed in eleven misses the bound of `TestHeavyLossOfAllPacketsIsCoveredByParity`, though none of its own ten does. The cause was not traced.
- With UDP shut and 1% loss, a busy link across 70 ms [falls seconds behind](tcp.md#what-was-built) under CUBIC. That needs a real kernel, so only `BenchmarkBadPath` shows it. No fix was tried.

**Tests**, expected to fail: `TestASuddenHeavyLossMakesFewMessagesLate` and `TestHeavyLossIsCoveredByParityOnMoreSeeds` in `internal/host/datagram`.

[The manual](../docs/performance-sites.md#three-sites-on-one-machine) has the latest runs.

State: open
