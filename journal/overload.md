# Overload, retry storms and floods

**Stands in part.** A likely repeat is still asked about first, but [of every party](tries.md). The door now [serves the newest first](bursts.md) in an overload.

Plain overload worked from the start: offered 300,000/s, 2-core signers that begin to refuse at 70,000/s signed 83,700/s, because batches grow. The other two cases did not.

## A storm of retries

50,000 new requests a second, and 180,000 retries to any coordinator, on 2-core signers. A retry went into a batch like any request, and burned four nonces to be told that it was settled.

| Design | New signatures a second | Nonces made a share, whole run |
|---|---|---|
| Treat all alike (`505f7a2`) | 36,800 | 1.58 |
| Guess which are repeats, queue them 1 to 7, and ask one member first | 43,400 | 1.06 |
| The same, with one member asked in each dispatch (`e35bad6`) | 47,800 | 1.05 |
| The same at `9e19a30`, where batches may take 130 ms before the window shrinks | 43,900 | 1.09 |

The second row spread each dispatch's questions over four members, and the signers' time went to small messages. The last two rows are one run each, so their difference may be noise.

The guess uses two signs: the ID was lately signed here, or its stamp is another coordinator's. The second would be wrong for every caller behind a load balancer, so each client has a score that turns it off. A wrong guess costs one round trip.

We did not build a cache of signatures in the coordinator. It would save the question, but would serve a client whom the parties have just revoked.

## One coordinator flooded

200,000 requests a second to one coordinator. Clients of the other six kept 99.6% or more in every run. The flood's own requests were the problem: each must be answered within a second.

| Change | Load machines | Unanswered after 1 s, of 9.8 million |
|---|---|---|
| None (`505f7a2`) | 1 | 6,381,106 |
| The server refuses on a stream that stays full (`707519c`) | 1 | 5,653,732 |
| A 4 MiB flow window, and the SDK refuses what it cannot send in time (`a7c1034`) | 1 | 5,759 |
| The same. One machine was sending up to 2 s late, so we used more. | 4 | 4,480 |
| Shorter holds, and a shed queue stays in overload (`8df1f7e`) | 4 | 11,549 and 9,499 |
| Idle lanes give back surplus leases (`9e19a30`) | 2 | 0 |
| The same (`189b120`) | 4 | 1,650 |

Back-pressure had moved the queue into the client, where no deadline reaches. Our first guess, that the server's bound was holding the stream, was only part of it: its reader was 40% busy, and the 1 MiB window carried about 100,000 calls a second.

Our second guess, that the holds added up to over a second, made things no better. A heap profile then showed 321 MiB of commitments. Each lane that had carried the flood for a moment kept its large lease for ever, and the collector, pressed against the memory limit, took about a third of the CPU. We should have profiled first.

The last 1,650 did not come back in two runs of that workload. A harsher one, below, gave 31,352, and the examples were answers after 1.03 s. The coordinator's 750 ms begin when it reads a call, and under a flood the call has by then spent up to 280 ms in the client's queue and gRPC's buffers. While the door sheds, the deadline is now 500 ms. Sending each batch's age in the API would be exact, but was not needed: the five runs from `0722049` on had no late answer in 11.6 million attempts each.

A starved machine has the same effect with no shedding. When all seven parties started empty on four full cores, 6 of 608,449 refusals and answers took up to 1.04 s. One deadline of 600 ms would be simplest, but a takeover between distant sites adds up to about 650 ms, and would then fail on every retry. So only a request that has met another ballot keeps the 750.

## Two clients at one coordinator

The door serves clients in turn, so we expected this measurement to be a formality. `greedy-client.json` has an ordinary client send 4,300/s to a coordinator that others flood. The table gives its share within 250 ms, one run a row. We read the causes off a log of the window, lanes and heap at every tick.

| Change | One flood of 200,000/s | Two, of 160,000 and 80,000 | 5,000/s of 64 KiB |
|---|---|---|---|
| None | 81.0% | 66.9% | 30.5% |
| Weights; no moves or early hedges while shedding; a tighter window (`acdfc51`) | 18.1% | 98.0% | 98.3% |
| Why a request has no lane is worked out once (`0722049`) | 98.2% | 98.4% | 98.7% |
| The window grows by the last batch's pace (`1cca615`) | 99.0% | 99.2% | 97.9% |
| Hedges in portions, and no moves from 50 ms into a flood (`ce1fac4`) | 99.6% | 98.9% | 100% |
| Growth aims at 60 ms of queue (`8e36808`) | 99.3% | 98.2% | 99.3% |
| The same, later (`28eaa09`) | 99.6% | 100% | 99.8% |

The turns were fair all along: the two floods always got within 6% of each other. What was unfair was everything that they shared.

- **The coordinator fled its own queues.** Its load made the lane in use look slow, so it moved, and hedged up to 24,000 requests in 100 ms. Each lane that it touched leased 11 MiB. With 200 MiB of commitments the collector ran up to 60 times a second.
- **A 64 KiB message counted as one request.** The window let 160 MB be queued for one link, the transport gave the links up, and every client was told that too few parties were reachable. A request now weighs one more for each KiB, in the window and in the turns.
- **A livelock.** In the second row the leases ran out for a moment, and 14,000 requests waited for a lane. Each worked out for itself why there was none, so a sweep outlasted its period, and every arriving message started another. Beats came so late that parties stopped listing their lanes, and the flood got 17,419 signatures in 20 s.

What still misses is the first half second of a flood, before the window has found its size. The floods themselves got 60,000 to 130,000/s from run to run, for a reason that we did not find, and the runs that gave them more were the ones that came closer to the bar.

## Capacity over time

| Where a rising load is first refused | 4-core signers | 2-core signers |
|---|---|---|
| Up to `189b120` | 135,000/s | 70,000/s |
| `5b3bd8e` | 225,000/s | 140,000/s |
| `0270032` | 215,000/s | 145,000/s |

At `5b3bd8e` every overload workload answered every attempt within a second. At `0270032`, on other machines, three did not; see ["Two sets of machines"](runs/failover-runs.md#two-sets-of-machines).
