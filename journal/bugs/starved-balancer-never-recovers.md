# A HAProxy that was short of CPU collapsed, and did not recover

**Found by** [runs behind the balancer](../balancer.md#a-starved-haproxy-still-collapses).

**How it showed.** We gave HAProxy 11 to 15 ms in every 50 of one core, about twice what its 600 to 800 calls a second need, from 2,000 connections. After the step from idle, under a tenth were in time for as long as the run lasted.

**Cause.** Each delayed call asked for a connection of its own, up to 1,200. HAProxy takes the steps of all handshakes in turn, so none ended within `timeout connect`, and each was begun again. A call that ran out of tries lost its caller's connection too, which cost one more handshake. We had blamed the 100 ms checks. They did fail, but also in runs that recovered.

| Option | Outcome, on a busy machine |
|---|---|
| As it was | Never recovered, in four runs |
| `timeout connect 10s` | Recovered in one run of four, and calls waited for up to 30 s |
| That, and `maxconn 100` | Recovered, but has too few connections for the peak |
| Always keep only half a second's worth of calls under way | Recovered, but would refuse most of a burst after idling |
| **The same, only after a call has taken over 2 s** | One run never fell behind. The other refused most calls for 7 s, and then kept up. |

**Fix.** The last row. HAProxy 2.6 has no bound on handshakes, so the configuration bounds calls by the rate of answers, which falls as it starves. It was not run at the peak.

**Test.** `TestABalancerThatHasFallenBehindRefusesTheExcess` in `test/interop` shows the refusals. No test starves HAProxy, so the recovery rests on those two runs, and on [later ones](balancer-refuses-bursts-for-good.md).

State: fixed
