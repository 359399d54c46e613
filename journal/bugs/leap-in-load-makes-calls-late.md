# Calls are late for a moment when a coordinator's load leaps

**Found by** the project's own runs.

| Leap | How it showed |
|---|---|
| A batch is lost just as the load passes 8,000 a second | [It is hedged late](../surge.md#the-price). In the simulator 97.7% of that second is in time, and its calls get `retry`. |
| Three coordinators restart, and their sessions all connect elsewhere | In `coordinator-restarts.json`, the second restart left 94.5, 93.7 and 92.8% of its 10 s in time. Before [the second trip was shortened](second-trip-makes-far-calls-late.md), two runs had 94.5 and 95.8%. |
| A step from idle, with new connections or to 260,000 a second | [The first seconds are late](../balancer.md) |
| A cell is lost, or is overloaded | [Its requests get `retry`](../cells.md) until callers have moved |
| A crowd of SDK clients leaves a frozen coordinator | They [move up to 750 ms later](../front-door.md), since a crowd's heartbeats are spaced out |
| A handover begins at the peak | [One run kept 98%](../runs/one-machine-runs.md). Its late seconds were not found, so it may not belong here. |

**Cause.** After a leap, a coordinator cannot tell a lost batch from one that waits in the queue which the leap has built, and a hedge would lengthen that queue. So it hedges only for a member that has stopped beating. Where callers must also connect, their handshakes take the cores that signing needs.

[Bursts](../bursts.md) removed the rush of leases that a leap set off, but neither of the first two rows. A batch is hedged once a later one on its lane has been answered, but a surge seldom uses a lane twice in time.
At 80% of `coordinator-restarts.json` on 16 cores, the two restarts left 91.5 and 83.7% in time. While sessions reconnected, round trips to all parties rose by 50 to 90 ms for most of a second, though the parties' own queues stayed mostly short.

With [the later changes](../failover-backlog.md#the-runs), one run at the peak left 99.5 and 97.9%. The trips do not rule the first row out: a far call whose batch is lost needs 206 ms, if the loss is seen as soon as the batch is due.

The last four rows were not measured again, and only the first has a test.

**Test**, expected to fail: `TestABatchThatIsLostAsTheLoadLeapsIsHedgedInTime` in `internal/testing/sim`.

[The manual](../../docs/performance-sites.md#three-sites-on-one-machine) has the latest runs.

State: open
