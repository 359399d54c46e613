# A collapse that the clients kept going

**Stands.** The code is in `internal/caller`.

## The problem

On seven 4-core machines, each with a party and a gateway, 0.3.0 fell apart when three failed at the peak. The worst ten seconds kept 14 to 34% of first tries in time, and it recovered only when the three came back. We had put that down to a plain lack of cores ([recovery-load.md](recovery-load.md)). That was half of it.

All runs here have 1,500-byte packets, 0.1% loss, three sites and about 200 SDK clients. V was 67 to 74 µs. The network's tunnels took about one core of each machine, and the host withheld up to 1.7 more, so single runs differ widely.

## How we found the cause

We logged every batch, every link's round trip, each stage of a spend, the messages on each gateway's streams and some clients' view of their gateways. Beside that we sampled each machine's cores, and timed bare datagrams.

| Seen in the collapse | What it told us |
|---|---|
| The window shed half of the load, and batches still took 200 ms | The cost was not for each request |
| A party's use fell from 0.9 cores to 0.6, and its gateway's rose from 0.55 to 1.15 | Refusing cost more than signing |
| A bare datagram took 5 ms more than in calm, and our heartbeats 20 to 40 more | The delay was in our processes' wait for a core, and not in the network |
| One gateway handled 19,500 stream messages a second for 17,600 calls | Nearly every call had a message of its own. 2,800 each way would have done. |
| With one client for each gateway, the same fault kept 96.5% | The clients' number mattered |
| Clients sent a third to a half of their calls to gateways 50 to 90 ms away that were as slow | They were chasing noise |

So it was a loop. A failover makes some answers late at every gateway. Each client took that for its own gateway's fault, set it back, and dealt its calls one by one over all the others. Each of those streams then had its own batches, heartbeats and acknowledgements, and every pause of 25 ms set off pings to all standbys. The gateways spent their cores on messages, answers were later still, and the clients scattered further.

## What we tried, in order

The fault is a freeze of three machines for 10 s. The figure is first tries in time in the worst sliding 10 s, from one run each. The changes add up, and the hosts' noise is as large as most single steps, so the count of messages is the better guide to each.

| Change | In time | By itself |
|---|---|---|
| 0.3.0 | 28.1%, 30.8% | |
| More threads, and exact timers (not kept) | 31.0% | Threads waited for a core twice as long |
| A coordinator says when parties have just failed (`shaken`), and late answers then do not count against it. Equal standbys take turns of 128 calls. Idle pings are an eighth as frequent. | 44.2% | In the SDK's model, a failover sends no call away |
| Without a slot, one batch in a period and not two. A gateway on its way back gets its share in runs. Standbys are pinged once for a pause, and only for one that is longer than usual. | 29.6%, on worse hosts | Pings fell from 1,350 a second to 250 |
| Where every gateway is slow, one must be twice as slow to be left, and a refusal is not held against one that is signing. Batches are 24 ms apart on a lane that takes over 84 ms. Only a failover's first retries bring a dispatch forward. | 59.0% on the same hosts, and it recovered while the three were still away | Messages with calls fell to about one a period for each client |
| The same build on a second set of machines | **97.8%** | |
| 0.3.0 on those, straight afterwards | **13.7%** | It collapsed before the fault |
| A later build on those, while the host withheld 1.7 cores from a survivor | 22.8% | The median was 150 ms before the fault |

The last row is the limit that remains. A survivor needs about 2.8 cores at this V, tunnels included. No routing helps when it gets 2.3.

## Why the coordinator says it, and not the client

| Option | Verdict |
|---|---|
| The client waits for lateness to last half a second | Not built. A gateway that loses packets must be left at its first late answers, or it costs ten times the calls. |
| Each answer says how long the coordinator held it | Not built. It separates the path from the coordinator, but not a sick coordinator from a sick cell. |
| A flag, set when the coordinator has lost parties and still hears enough others (kept) | One bit. A coordinator could abuse it, so it excuses one second in four at most. |

## Sharing out too readily

Behind a balancer, with no fault, the median flipped between 62 and 110 ms. One reading of a 12 ms queue had made a gateway share its batches out over all seven parties for the next five seconds, and so over the far site too. A moderate load is now shared out only for a queue that stands for 125 ms. The median then stayed at 52 to 63 ms.

## All behind at once

The independent checker saw all three gateways call themselves too slow within two seconds. Each had had a slow moment, takes a second to recover, and meanwhile told the others its present, quick time. One that is behind now reports itself as slow, and comes back at once if nobody is quick.

## Wrong guesses

- That the party was short of threads. These machines' kernel packs threads on few cores, so each added thread waits longer.
- That remaking the reserves caused the stall after a return. On 8-core machines the stalls that we traced came with the host withholding two or three cores from one member.
- That there were some dozens of clients. We had counted connections, and divided by the wrong number.

## As built

**Falling behind.** Each coordinator tells the parties how long its callers wait, and hears back what the quicker coordinators say. One whose callers wait over 200 ms, and would do clearly better elsewhere, says so to the SDK and on `/readyz`. If all are slow, none says so.
