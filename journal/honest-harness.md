# The harness explains its misses, puts callers at sites, and keeps out of the way

When three machines lost power, 97 to 98% of calls were in time, and the simulator gave 99.8%. The harness could not say why, and had faults of its own. Its callers were at no distance from any coordinator. With 10,000 connections and faults it sent 60 to 180 ms late, while half the cores were idle.

The figures are from 16 cores of a shared 32-core machine, where V was 92 to 118 µs. The other 16 were busy, so runs vary a lot. None is of the peak.

## Where a late call waited

| Option | Outcome |
|---|---|
| Nodes mark each request, and return the marks in the answer | Argued: a cost on the signing path, a field in the API, and nothing from a coordinator that died |
| Nodes log their slow requests | Argued: no node knows that a call is late, since it may have had several tries |
| **The harness notes when each batch crosses its links** | Chosen. It decoded those messages already. It keeps four bytes of each name, and joins them to the callers' tries after the run. |

It cannot see inside a node, so the SDK's batching, admission and the wait for a beat are one stage.

## Callers at sites

| Option | Outcome |
|---|---|
| Delay requests and answers in the driver | Argued: the SDK would not feel the distance, and its steering is what is being tested |
| A TCP proxy with a delay | Argued: three descriptors for each session, and no loss or slow start |
| **The nodes' TUN device** | Chosen. Every API gets it by dialling another address. It needs root. |

A coordinator without TLS listens only on loopback, so these paths translate an address and mend two checksums. A dead coordinator still resets its callers' connections.

## Why it sent late

We first suspected the garbage collector, whose marking took 50 to 130 ms with 10,000 stacks. Timing the sender's loop showed a larger cause. When a paused coordinator woke, it answered on the thousands of connections that sessions had left, and the driver closed each of them under the senders' lock. A close waits for the socket's reader, so this took 160 ms at a time and used no core.

The profile showed a second fault. The harness unpacked each leased block, about 3.5 ms of work, before it forwarded anything more on that link, and many blocks are leased just after a failure. It also decoded each batch once for each member.

With 10,000 connections at 8,000 a second, three machines paused and then three killed:

| | 99% sent within, ms | All within, ms | The harness's cores |
|---|---|---|---|
| Before | 158 | 311 | 3.2 |
| Closing in the background | 30 | 88 | 3.3 |
| That, leases in the background, and a batch decoded once (four runs) | 4 to 13 | 33 to 68 | 3.1 to 3.3 |

One more run of each of the first two rows collapsed from its first second, with 99% sent within 1,802 and 746 ms. We think that the machine was starved, but did not show it.

**The CPU did not fall measurably.** Decoding went from 8% of one profile to 4% of another, which is within the noise. The rest is flat: a third is system calls, mostly to carry and forward single packets, and a tenth is the scheduler. With the SDK, its own verifying is a sixth. Letting the TUN device pass whole runs of packets should save most. We did not try it, since it would make the nodes' work cheaper too, and so change what is measured.

## When the cores are full

In a burst to 32,500 a second the harness competes with the nodes. Raising its priority by 10 during the load, in two runs each:

| | 99% sent within, ms | In time in the worst 10 s, single calls |
|---|---|---|
| The same priority | 283, 168 | 50.0, 42.5% |
| `--harness-first` | 92, 33 | 44.1, 48.8% |

It moves the wait from the harness into the cluster, where the stages explain it, and no more calls are in time. With cores to spare it gained nothing. It is off because at ten times the peak the harness would probably take the cores that the nodes need to refuse in time. That was not measured.
