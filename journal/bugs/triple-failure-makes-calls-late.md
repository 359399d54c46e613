# When three distant machines fail at the peak, over 0.3% of ten seconds' calls can be late

**Found by** the workload `machines-lose-power`, whose bar is 99.7%. The promise is 99%.

**Cause.** Most of the late calls are the far site's, and were under way at the fault. Their trips alone [take 235 to 259 ms](../failover-backlog.md#the-limit). That site sends 8,600 calls a second, and the bar allows 900 late ones, so its backlog must be signed and stored within about 280 ms of the fault. With idle cores that takes 210 to 230 ms. With busy ones it takes longer than the bar allows.

[Three](../three-failures.md) [earlier](../failover-backlog.md) [pages](far-coordinator-seems-near.md) have what was mended.

**What was left** before votes, from a trace at 35% of the peak. The first change has since been made.

| Seen | A possible change | Why it is not built |
|---|---|---|
| Moved calls reach the far standby 16 ms before it knows that the farthest party is dead. They fly on that party's lane, and are hedged 11 ms after the others. | Hedge as soon as a member is doubtful | [Tried](../three-failures-hedge-doubtful.patch) on six seeds: a mean of 39 late calls in place of 41, where 28 may be. Three brief stalls would cost more hedges. |
| Small packets on the 20 ms links have no parity, and two a second were resent | Send each twice | It doubles those links' packets |

At 3% of their load on four cores, one run of `power-losses.json` through its first fault kept 99.78%. One of `udp-shut.json` kept 90% as UDP was shut, and fell to almost none from 28 s on, with 3.4 cores busy on a shared machine. That was not traced.

**Test**, expected to fail: `TestCallsStayInTimeWhenThreeBusyMachinesLosePower` in `internal/testing/sim`. Its messages cost no CPU, so it takes parties that are nine tenths busy to show the miss. With [votes](../votes-callers.md), 25 to 36 calls are late there over ten seeds, where 28 may be and some 70 were. With idle cores, every triple now keeps 99.8%. On [real processes](../votes-recover.md#the-result) a fault made 1,500 to 2,900 calls late, where 900 may be. [Noticing it sooner](../unlike-a-stall.md) gained in the simulator, and nothing on [real processes](../runs/speed-of-0.9.0.md), where a freeze makes 1,100 to 1,400 late.

State: open
