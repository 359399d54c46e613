# Calls are late for a moment when a coordinator's load leaps

**Found by** the project's own runs.

| Leap | How it showed |
|---|---|
| A batch is lost just as the load passes 8,000 a second | With one spend in a hundred lost, 98.3 to 100% of that second is in time in the simulator. It was 96.3 to 98.3%, and calls got `retry`. |
| Three coordinators restart, and their sessions all connect elsewhere | In `coordinator-restarts.json`, the second restart left 94.5, 93.7 and 92.8% of its 10 s in time. Before [the second trip was shortened](second-trip-makes-far-calls-late.md), two runs had 94.5 and 95.8%. |
| A step from idle, with new connections or to 260,000 a second | [The first seconds are late](../balancer.md) |
| A cell is lost, or is overloaded | [Its requests get `retry`](../cells.md) until callers have moved |
| A crowd of SDK clients leaves a frozen coordinator | They [move up to 750 ms later](../front-door.md), since a crowd's heartbeats are spaced out |
| A handover begins at the peak | [One run kept 98%](../runs/one-machine-runs.md). Its late seconds were not found, so it may not belong here. |

**Cause.** After a leap, a coordinator could not tell a lost batch from one that waits in the queue which the leap has built, and a hedge would lengthen that queue. So it hedged only for a member that has stopped beating. Where callers must also connect, their handshakes take the cores that signing needs.

[Bursts](../bursts.md) removed the rush of leases that a leap set off, but neither of the first two rows. A batch is hedged once a later one on its lane has been answered, but a surge seldom uses a lane twice in time.
At 80% of `coordinator-restarts.json` on 16 cores, the two restarts left 91.5 and 83.7% in time. While sessions reconnected, round trips to all parties rose by 50 to 90 ms for most of a second, though the parties' own queues stayed mostly short.

With [the later changes](../failover-backlog.md#the-runs), one run at the peak left 99.5 and 97.9%. The trips do not rule the first row out: a far call whose batch is lost needs 206 ms, if the loss is seen as soon as the batch is due.

Two more changes were tried, each by itself:

| Change | Before | After | Outcome |
|---|---|---|---|
| In a surge, also hedge a batch that one member accuses another of holding up ([patch](../surge-hedges-accused.patch)). Eight seeds of the first row. | 96.3 to 98.8% in time, and 766 calls refused | 95.8 to 99.6%, and none refused | It ends the refusals but not the lateness. The change below took its place. |
| Bring all threads for a rush of new connections ([patch](../surge-threads-for-connections.patch)). The second restart, at half the peak on 16 cores of a busy machine. | 98.05, 98.02, 98.45% | 96.15, 31.1, 98.89% | No gain shows above the noise |

A batch is now hedged once [every member has passed it over](../scouts.md). In the first row that ended the refusals, and 12 seeds of 16 keep 99%. The late calls that we traced had been lost twice, or on a far lane, where the loss shows after 120 to 150 ms.

[One controller](../one-controller.md) did not mend the first row: the fourth seed kept 98.8%. By count, one batch in 25 is lost there, and each holds up to 0.9% of the second's calls. Half of all seeds lose one twice, which no far call survives. So sixty seeds in a row would need a hedge to go on two lanes at once.

Where there are several cells, they now [carry each other](../many-cells.md#cells-carry-each-other).

In the second row, a restarted coordinator's sessions do not return. So the second restart moves over half of all sessions, mostly to coordinators that are idle. Its late calls lost 170 to 250 ms before they were sent again, which leaves no time for a far lane.

With votes, one run of the whole workload on a quiet host kept 99.06 and 95.27%. The second restart's late calls spent 96 ms moving, and 99 before their first batch.

The last four rows were not measured again, and only the first has a test.

**Tests** in `internal/testing/sim`: `TestBatchesThatAreLostInASurgeAreSignedInTime`. Expected to fail: `TestABatchThatIsLostAsTheLoadLeapsIsHedgedInTime`.

[The manual](../../docs/performance.md#three-sites-on-one-machine) has the latest runs.

State: open
