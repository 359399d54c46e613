# The harness's links have a process of their own

**Stands.**

The harness carried every link in the process that also ran 10,000 sessions and the checkers. That process collects garbage every 5 s, at 560 ms of CPU, and each message waited for the checkers' locks. So the network stalled for 50 ms and more, at moments that had nothing to do with the product. Three of five late spells after a return met a collection.

## The design

The harness starts itself again as a **backbone**, which owns the links and the packet network. Faults reach it as calls, and each has taken effect when its call returns.

The backbone copies each message to one **tap**, under one lock, at the point where it used to call the checkers. A receipt is copied again just before its recipient can read it. So the checkers see one of the orders that they could have seen before, and `stale_waits` is as strict: a share that follows its receipts in the tap was read after they were let go. Each record has its time, so the stages of late calls do not depend on when the checkers get to it.

The tap never makes a link wait. It ends with a mark, and a run fails if the mark is missing, or if the backlog passes 4 GiB.

| Option | Outcome |
|---|---|
| Queue the checks, and stop collecting, in one process | Tried as a throwaway. Two runs of six collapsed, and memory has no bound. |
| Move the load out | Argued. The checkers keep hundreds of megabytes of batches, so the links would still share a collector with them. |
| A queue for each link | Argued. A share could be judged before a receipt that came on another link. |
| Ask the checkers whether to forge a survey's answer | Argued. The link would wait for their backlog. The backbone follows the draws itself, and the count of races still comes from the tap. |
| The backbone at the usual priority | Second row below. The load's collector still takes every idle core. |
| **The backbone ahead of the nodes and the load** | Kept. It has only the work that nodes give it, so it cannot starve them for long. Without root it has the usual priority. |

## Delay beyond distance

`machines-lose-power --callers-at-sites`, with the nodes of `da91c571`, on 24 cores. [A probe](links-apart-probe.py) timed each packet from when it was due until it was delivered, and each run of datagrams from the kernel's receipt until the harness had passed it on. The figures are ms, at the 99th percentile, the 99.9th, the 99.99th and the worst.

| Links | Load | Cores withheld | Packets | Forwarding | Worst 10 s, % |
|---|---|---|---|---|---|
| In the load's process | First 30 s | 0.3 | 2.5, 9.1, 31.9, 85 | 7.8, 18.2, 31.8, 77 | 99.18 |
| Apart | All 70 s | 0.2 | 1.8, 4.2, 9.3, 19 | 5.6, 15.5, 34.3, 41 | 94.29 |
| **Apart and ahead** | First 30 s | 0.1 | 1.5, 3.7, 6.2, 15 | 2.7, 5.5, 10.6, 21 | 99.62 |

Each is one run. Both processes together take the 7.7 cores that one took. `make races` and `make attack` catch every broken build.

**A wrong guess:** one goroutine would do for the checkers, since they take a third of a core at the peak. They fell over 2 s behind. Half of their work is the search for secrets, which needs no order, so that now has four. In one later run they were at most 0.7 s behind.

## What is left

- The callers still share a collector with the checkers, and were sent up to 78 ms late.
- A party whose disk may lose power makes each sync through the load's process.
- The harness accepts connections for a party that is dead but not cut off, so its peers begin a TLS handshake at each dial. With three down that is 2.8% of the cluster's CPU, which a real network would not cost.
