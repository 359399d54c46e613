# When three machines come back

## Problem

`workloads/network/power-losses.json` with `--api sdk --connections 1` failed at 6b17abe on a quiet 32-core machine. Its
windows kept 100, 99.16, 99.98, **29.5**, 100, 99.40, 100 and 99.90%, and another run fell to 0.2%. The bad window follows
the return of three machines, not their loss.

A build that logged each node's state four times a second showed this, on a busy machine, from 28.0 s:

| Time | What happened |
|---|---|
| 28.7 s | 34 new lanes exist. They are nearer than the one old lane, so coordinators move to each as soon as it has one block, run it dry, and move on. One coordinator used up to 14 lanes in a quarter of a second. |
| 28.7 to 31 s | A lane that was touched and has nothing at hand is refilled outside the budget. Each of seven parties made 200,000 to 350,000 pairs a second, where four had made 30,000. |
| 30 s | The machine is full. Round trips within a site go from 7 to 70 ms, batches are hedged, and the SDK's retries multiply the load. |
| 31 s | A restarted coordinator has gone from 0 to 10,000 requests a second, mostly in two steps, with leases for none. |
| To the end | The harness sent 5 s late and never caught up, although the cluster refused almost nothing. Each SDK call queued for the load driver's lock, and the sender queued behind them. |

## Options

| Option | Result |
|---|---|
| Let a coordinator wait until it holds its idle leases of a lane | Not built. Those are two blocks, and say nothing of the party's shelf. |
| One flag for each party that is restocking | Not built. The four that stayed up have 19 new lanes each, so all seven would raise it. |
| Bound urgent refill by what was spent | Not built. It leaves the hopping, and risks a real burst. |
| Parties list each lane as young until it has held half its target. Leave the stocked lane once its latency passes 200 ms, or at its second failure. | On a full machine all lanes are that slow, so the rush began just when it hurt most: 150,000 to 250,000 pairs a second. |
| **The same, but leave it only if it is silent, 200 ms away, or 250 ms worse than the best lane** | Kept. In `TestAReturnStartsNoRushOfRefill` the parties make 811,000 pairs in two seconds, against 1,456,000 without it. The load and the budget explain 835,000. |

The price is time on the old lane: 18 s in the simulator, with 8 ms blocks, at 72 ms in place of 22 to 52. The cell also has only
four parties' capacity for that long. If four or more restart, every lane is young, and the rush can still happen.

Two smaller changes came with it. The SDK returns calls to a coordinator over as long as it was away, up to 3 s. The
harness hands the SDK's answers to its driver in lots. The effect of neither was measured alone.

## Runs

One run each, of the command above. Figures are the percent in time in each 10 s window.

| Build | Machine | Windows |
|---|---|---|
| e22e368, before | Shared, load 70 to 90 | 85.6, 91.0, 86.1, 0, 0 |
| The rule that was dropped | Shared, load 55 and up | 2.7, 48.5, 73.4, 0, 0 |
| The same | Alone, but its host withheld 281 core-seconds | 100, 99.03, 82.9, 5.0, 33.4, 87.0 |
| The same, `freezes.json` | 394 withheld; late before any fault | 0, 0, 13.6, 95.2 |
| The same, `coordinator-restarts.json` | 630 withheld; late before any fault | 80.1, 10.5, 0 |
| The rule that was kept | Shared, load up to 370; late before any fault | 2.3, 1.7, 52.3, 0, 54.2, 90.4. The load stayed on the old lane until the whole machine stalled. |
| The same, bf42ae6 | Shared, load 50 to 60; late before any fault | 6.7, 57.6, 87.9, 30.0, 0, 0 |
| The same, bf42ae6 | Alone, 173 withheld; late before any fault | 61.4, 80.6, 95.3, 40.1, 93.5, 99.11, 100 |

**No run passed, and none had a machine with cores to spare.** In the last, the load stayed mostly on the old lane, and a party made
50,000 to 135,000 pairs a second. That is the load and the budget, yet the party went from 1.6 cores to 2.3, and round
trips grew again. So the rush is gone, but a return still costs more than this machine had left. The row needs separate machines.

## Wrong guesses

- The new reserve's writes, and catching up on keys. Parties' own delays stayed near 10 ms while the round trips grew.
- That a lane's latency says whether another would be better.
- That the new lanes would be stocked in 15 s. The budget gives 41 blocks a second, and they need 608.

## Afterwards

On separate machines the cost of a return turned out to be the idle leases of 34 lanes, about two million commitments, which filled the links.
[failover-traced.md](failover-traced.md) has that, and what was done about it.
