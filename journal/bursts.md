# Bursts

**Stands in part.** The door is `internal/coordinator/admit`. [One controller](one-controller.md) has replaced the window's rules.

## The problem

In `workloads/network/bursts.json` the load leaps from 7,500 a second to 65,000, much of it in batches of 300. On 32 cores the cluster signed 30,000 to 53,000 a second of the first burst, but only 9 to 36% of the calls were in time.
We logged each coordinator's window, queue and leases at every heartbeat, and found four causes.

- **Every lane leased at once.** An idle lane's target follows the coordinator's load, so a leap raised it in all 35 lanes of all seven coordinators. A lane that got one batch was also given a third block. In a run that ended with the first burst, leases took 1,327 bytes a signature.
- **The door served calls that were late already.** It went oldest first, and let a queue stand for 500 ms.
- **The parties' queue used up the promise.** Its 83 ms were chosen before a signature took a second trip to be stored.
- **Whole windows travelled together.** Answers come in lumps, and each lump was replaced at once. In the simulated case `flood-full-links`, the links' queues swung between nothing and 70 ms, six times a second. One seed in ten missed its bar.

## The design

- A lane is leased at once only what its own load needs. The cover for a failover comes at a pace that falls as the load rises, and not while calls wait for room.
- Once a client's oldest call has waited 83 ms, its newest go first. Shedding begins when calls have kept its line from emptying for 250 ms. One large clump may still wait for 500.
- While calls wait for room, a window is sent evenly over a round trip, and aims at 62 ms of queue. So does any window with over 4,096 in flight.
- A resting window has room for the peak of 30,000 a second, where it had room for 40,000.

## On real processes

The workload was cut to 22 s and 8,000 keys, on 32 quiet cores, with three runs of each version in turn. Figures are the share in time.

| | Before | After |
|---|---|---|
| The first burst | 8.5, 20.7, 36.0% | 76.9, 48.0, 74.0% |
| The banks' burst | 42.3, 95.7, 94.4% | 85.9, 90.3, 95.1% |
| The other client meanwhile | 88.1, 98.6, 97.0% | 96.5, 96.1, 99.3% |
| The third burst | 25.9, 50.9, 70.6% | 72.2, 76.5, 87.1% |
| The worst spell from a second after a burst | 99.69% | 99.85% |
| Answers after 500 ms | 9,276, 3,514, 1,148 | 2,140, 1,474, 911 |
| Bytes of leases a signature | 616 to 643 | 366 to 399 |
| The harness's own lateness, p99 | 114 to 532 ms | 77 to 96 ms |

**The workload still failed two bars:** every answer within 500 ms, and in two runs 99% for the other client. "After" is an earlier form of the design: it aimed at 55 ms at all times, shed after 500 ms, rested at 40,000, and gave lanes in use no cover.
The changes were not measured singly on real processes, and the final form has not been timed on them.
At half scale on 16 cores, with 62 ms and the prompter shedding, one run passed every bar. It had 98.2% of the first burst in time, and shed nothing.

## In the simulator

Signatures in the first second of `flood-full-links`, in thousands. The bar is 28.

| Change | Seeds | Worst | Mean |
|---|---|---|---|
| None | 20 | Two under 28 | 29.0 |
| Pace at 1.25 windows a round, and choose a lane for each 256 calls | 5 | 29.4 | 29.6 |
| ... and rest at 20,000 | 5 | 28.1 | 28.8 |
| ... or aim at 55 ms | 5 | 29.2 | 29.9 |
| Pace at 1.1, aim at 55 ms, newest first | 6 | 30.0 | 30.3 |
| Pace at 1.15, aim at 62 ms, newest first, fewer leases | 14 | 28.9 | 29.9 |
| ... and pace from the start of a surge | 14 | 28.5 | 29.6 |
| ... or rest at 30,000 | 14 | 29.8 | 30.2 |
| The whole design, with the faster log and links that came at the same time | 20 | 29.3 | 29.9 |

## Wrong guesses

- We took the cold first burst for the runtime's: too few threads, or a heap that must grow. The coordinators' CPU and collections hardly differed between bursts, except in the worst run. Their leases did.
- We first aimed at the shorter queue at all times. After an overload, windows then stayed just above their load for over ten seconds, and one coordinator shed 18,000 calls at the next leap.
- We then aimed at it only while calls wait. In the windows' model, crowded windows gave way to one that was not, and that one kept 90,000 a second of 200,000. Hence the rule for large windows.
  Shares are still uneven. Over 24 cells with seven floods each, the least is 25 to 92% of an even one, where it was 36 to 95%. Near cells of about 200,000 a second lost most, from 75% to 27.
  That was a latecomer whose batches took between the two aims, so that it never counted as pressed and never got its bonus. A crowded window now always approaches its fit, and the least share there is 70%.
- We first gave a lane in use only what its own load needs. A lane that got a batch now and then would have met a failover with two blocks.
- The simulator does not show the late burst: from a quarter of the peak, it had 48% in time before, and with the first form of the design. Leases cost it no time.

## As built

**Overload.** A coordinator keeps the queues at the parties short. Other requests wait at its door, where clients take turns. A client that falls behind has its newest requests served first, since those can still be in time. If its queue does not clear, the oldest are refused with `retry` before any nonce is spent. The refusal and `status` name a slow disk, party or link if one is to blame.
