# Why votes recovered slowly on real processes

**Stands.** The code is in `internal/caller/{route,judge}.go`, and in `flight/{flight,leases}.go` and `judge/stalls.go` under `internal/coordinator`.

## The problem

[With votes](votes.md#on-real-processes), a triple failure at the peak made 5,900 to 16,600 calls late, where 0.7.0 made 1,900 to 4,000. The simulator showed nothing.

## The trace

The harness said that late calls waited 100 to 200 ms in its stage `queue`, and we had taken that for the window. [A probe](votes-recover.patch) logged one call in eight at each step, from the SDK's first line to the coordinator's answer, and the window at each heartbeat. **Calls waited 3 to 6 ms at the door.** The rest of that stage was in the SDK.

Each figure is the calls that were late at the fault, in one run of `machines-lose-power` cut to 22 s and one fault, at the peak on 32 cores. The host withheld under 5 s of CPU from each.

| Build | Late |
|---|---|
| As it was | 4,065 |
| A window for 40,000 a second | 4,250 (34 s withheld) |
| That, and no questions beside a moved call's spend | 4,431 |
| That window, and no scouts | 4,352 |
| Calls stay at their site, and a failover has more room | 4,510 |

So all four of our guesses were wrong. Seven SDKs at a tenth of the peak, each as busy as one of the peak's seventy, then showed it on six cores: the far site's calls left their SDK in lumps, one for each round trip. That was [a false jam](bugs/vote-passes-for-a-jam.md), and its mend took that run from 215 late calls to 48. The simulator's calls each stand for 32 but weigh as one, so they never reached the jam's limit in bytes.

## The smaller causes

| Cause | Mend | By itself |
|---|---|---|
| With three down, every coordinator is about as quick for the far site, so its callers took turns among all four. A lost packet on the way then made a call late. | Distance counts twice, and only the nearest take turns. | Simulated with loss: 71 late calls in the 4 s after a failover, and then none. Counting twice alone left 12. |
| The far site's coordinator had room for 1,250 calls, and its backlog was up to 2,000. | In a failover a window assumes 2.5 times its resting rate. | The door's wait there fell from 19 to 28 ms to under 6. |
| After a return there are seats to spare, so a vote crosses the old, wide lane twice. Site a then took 160 to 190 ms until a near lane was stocked, which idle lanes held up. | That lane is leased first, and is used once it covers the present load. | Simulated: all calls have moved after 2 s, then 1.5, and with both 0.75. |
| Three parties that came back counted as three that stall. One real stall then had ballots declare five seats for 3 s, and far lanes ask every seat. | A silence of over 250 ms is no stall. | Not timed. It fits the [16% in doubt](runs/votes-tested.md) a second or two after another fault. |
| A signed retry earned the SDK more than it cost, so an overloaded cell was sent retries in place of new calls. | None earns anything while first tries are refused. Jobs through gateways [got the rule later](bugs/job-retries-pay-for-themselves.md). | On 4-core machines, 10 of 28 two-second slices with three down stayed near 25% in time, and then none of 16. |
| A failover's hedges used up the dispatches that may be hurried, before the far site's calls had come. | Twice as many, over twice as long. | Simulated, one triple: 19 late calls, then 17. |
| Twenty SDKs at one coordinator were a crowd, and waited 32 ms between batches. | Under 48 do not, where distance leaves no time. | With three down, the medians at a and c fell from 118 and 170 ms to 109 and 160, with the other changes. |

At first the near lane went first with no load too. That changed what a simulated cluster holds at its start, and the third seed of `jitter` kept 98.33%, against a bar of 99. We did not find why, and confined the rule to a load. So that case's margin is thinner than its ten seeds show.

We did not have the old lane declare only itself while the others are young. That would save its second trip, but a second failure is likeliest just then.

## The result

These ran in turns on the short workload, before the change to refunds. Each is all the late calls of a run's 660,000, with those of the fault's first second and a half in brackets.

| | First | Second | Third |
|---|---|---|---|
| Before | 14,193 | 6,503 (3,593) | 6,770 |
| CPU withheld, s | 7 | 1 | 1 |
| After | 2,103 (1,925) | 2,534 (2,387) | 4,361 (1,932) |
| CPU withheld, s | 2 | 1 | 2 |

In the other two runs before, lateness went on for five seconds. Each whole workload then ran once, with 1 to 5 s withheld.

| Workload | Worst 10 s | Late at the faults | At the returns |
|---|---|---|---|
| `machines-lose-power` | 99.03% | 2,939; 1,868 | About 350; 250 |
| `machines-freeze` | 99.03% | 2,909; 1,529 | None; 378 |

So the promise of 99% is just kept, and **the bar of 99.7% is missed.** With the false jam still there, the returns of the first had made 13,060 and 12,046 late.

## What stands in the way

- **The far site's calls that were under way.** With a lost coordinator they wait 70 ms for its silence, and take 160 more, so all that were over 20 ms old are late. That is 600 at the peak, and 400 more at its neighbour. With idle cores, at a tenth of the peak, the fault made 0.16% of ten seconds late.
- **The backlog.** Four parties are given about 4,000 calls at once, and take 120 ms over them in place of 90. Those 30 ms make site b's moved calls late too.
- **A batch that waits about 280 ms for its second copy,** around a second after some faults. It made 230 to 320 calls late in three of seven faults, and was not traced.
- **A return on one host.** The parties that start take 4 to 6 cores for a second, partly to rebuild every key that is not yet in their index. Refill is not the cause: it had slowed to a tenth of a core at each party.
- **Stalls on slow machines.** Busy parties pass for ones that stall, so every signature is also proposed whole, which was 38% of a party's turn in one overload. Without that, one run on 4-core machines collapsed too, but recovered sooner.
