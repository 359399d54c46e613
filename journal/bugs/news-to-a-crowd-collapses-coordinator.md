# A coordinator with thousands of streams collapsed on its own news, and did not recover

**Found by** a model, with `workloads/sites/threefold.json`.

**How it showed.** On seven cores, 10,000 sessions were signed for in time up to 13,000 a second. A moment's overload then left almost nothing signed for the rest of the run, even once the load was back at 5,000. The coordinators used four cores throughout, and half of that wrote to sockets.

**Cause.** Every change of `behind`, `shaken` or the coordinator's isolation was sent to every stream. That took each coordinator 60 ms or more, in which it read no heartbeat. So its parties seemed silent and then came back, which was two more changes. [The journal](../one-controller.md#one-collapse-traced) has the trace.

**Fix.** With over 125 streams, only a change of the stamp or of readiness causes a batch. The rest rides on answers, heartbeats and replies to pings.

**Test.** `TestACrowdOfStreamsIsToldOfStampsButNotOfEveryDelay` in `internal/node/apiserver`.

State: fixed
