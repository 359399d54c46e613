# The harness explains its misses, puts callers at sites, and keeps out of the way

**Stands.** The code is in `internal/testing/harness/trace`.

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

## Callers at sites, as built

Callers are at no distance from every coordinator, unless their stream says which sites they are `at`. That flatters a failover, since moving to another site then costs nothing. `--callers-at-sites` puts each caller of any workload at the site of its first coordinator:

```sh
sudo bin/oncesig-harness run workloads/network/machines-freeze.json --callers-at-sites
```

Such callers reach the other sites through [real packets](../workloads/README.md#real-packets), with every API, so this needs root. The packets have the sites' delay and the network's loss. If the workload names no network, they are of 1,500 bytes and none is lost. A session starts at one of the nearest coordinators in `via`, and moves to one of the nearest that are up. An SDK is given them nearest first. A session allows a distant coordinator's requests and probes their round trip, on top of the 100 ms.

Faults on links still act only between nodes. So a killed coordinator resets its callers' connections, where a machine without power would stay silent. A `pause` tests silence.

## The stages of a late call

The report groups the calls that missed their time into spells, by when they were due. For late calls it gives the stage in which they waited longest, and their mean time in each. For calls that the load left unsigned it gives their last refusals.

| Stage | Ends when | So it holds |
|---|---|---|
| `harness` | The harness gives the call to its session | The harness's own lateness |
| `failover` | The try that succeeded begins | Earlier tries, the pauses between them, and a wait for a connection |
| `queue` | That try's first batch leaves the coordinator | The SDK's batching, the trip there, admission, and a wait for nonces or for the beat |
| `hedge` | The batch that signed it leaves | Batches that came to nothing |
| `receipts` | All members have that batch's receipts | Two trips, and the journal's sync |
| `shares` | The coordinator has all the shares | Signing, and one trip |
| `answer` | The caller has the signature | Verifying and the trip back. Without an SDK, also storing it. |
| `recall` | The same, if no batch of that try signed it | Asking the parties for a stored result, or a takeover |
| `verify` | The SDK returns the signature | Its own verifying |

If calls wait in `harness`, the cores are probably full. As root, `--harness-first` runs the harness ahead of the nodes, so that the load still arrives on time.

The nodes do nothing for these stages. The harness notes when each batch crosses its links, and adds the sites' distances. So where a link is slowed or loses packets, some of its delay shows in a neighbouring stage. On many machines, and after 33 million signatures, it sees no batches, and a try's whole time is `untraced`.

`FILE.misses.jsonl` has a line for each such call, with its stages, tries and batches. Times in `events` are milliseconds from when the call was due. Beyond 20,000 late calls or 2,000 unsigned ones, it has a uniform sample.

```sh
jq -c 'select(.waited_longest_in == "hedge") | [.due_s, .events]' FILE.misses.jsonl
```
