# Overload, retry storms and floods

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

With four load machines the workload still fails, by 0.017% of its attempts. The coordinator then signs about 47,000/s of the flood and refuses the rest. We have not found where the late ones wait.
