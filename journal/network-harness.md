# Real packets and real sessions in the harness

**Stands.** The code is in `internal/testing/packets`.

The harness passed workloads that real machines failed. With 0.1% loss between sites, seven machines kept 21.7% of
requests in time, while the harness's proxies charged a round trip for each loss and had no congestion window. Its
10,000 sessions shared seven connections, and 10,000 real ones collapsed a coordinator.

Figures are for 30,000 requests a second on a 32-core AMD EPYC virtual machine, from one run each. "Quiet" means that
nothing else ran in it; its host was still shared.

## Where the packets go

The kernel has no netem, so a TUN device and a delay line in Go stand in for it.

| Option | Outcome |
|---|---|
| A namespace for each node | Not built. Clients and admin calls must reach nodes with no delay, which takes a veth pair for each, or a dialer inside the SDK. Clones need namespaces made under load. |
| One namespace, and an address pair for each path | Chosen. The destination names the path, and the device hands the packet back with both addresses turned round. Loopback stays as it was. |

The addresses are picked so that turning a packet changes no checksum, which also covers fragments. Each of the device's
queues has one goroutine and its own heap, and sleeps in `ppoll`. That took 0.8 cores at 66,000 packets a second, and
carried 113,000 with 0.5% of them over 5 ms late. The routes name the congestion algorithm: a namespace's sysctl takes only those that the host lists as
allowed, and the host's settings are not the harness's to change.

The harness must end TLS to see shares, so one end of each TCP connection is its own. It stands beside the party.
Coordinators send four times what they receive, and so keep their own sockets; and every share is seen before it can be
lost. Datagrams are relayed by the same code with and without real packets, and by the tap on many machines. Reading
them inside the device would save two system calls a packet, but would be a second way to capture.

## Does it fail as real machines did?

The worst 10 s window's share within 250 ms, for 20 s on a quiet machine, with 1,500-byte packets and shared
connections. The real machines ran `1aa62fc`. `67667af` has the same links and about as many bytes, and `86a1ece` the same links
with a third fewer bytes. `1097372` has datagrams. The quiet runs had 300 to 3,000 keys and pools of two million.

| Conditions | Real machines | `67667af` | `86a1ece` | `1097372` |
|---|---|---|---|---|
| No loss, CUBIC | 100% | 100% (busy machine) | 100% | 100% |
| 0.1% loss, CUBIC | 21.7%, 19,300/s | 47.3%, 16,700/s | 77.4%, 24,700/s | 99.88% |
| 0.1% loss, BBR | 95.6% | 75.3% (9% of packets late) | 97.3% | 100% |
| 1% loss, CUBIC | 4.1%, 3,800/s | set-up timed out | 12.6%, 5,100/s | 100% |
| 1% loss, BBR | 47.9% | 16.7% (busy machine) | 64.4% | 99.97% |
| Round trips of 80, 150 and 200 ms | 93.1% | 98.3% | 99.5% | 99.66% |
| Three parties freeze | 95.3 to 95.8% (whole machines) | 99.7% | | |

Loss breaks TCP links here as it does there, in the same order and to about the same rate. Distance and failover come
out kinder. Perhaps 32 shared cores catch up faster than four, and only parties froze here; the cause was not
sought. So one machine can show a failure, and a pass still needs real ones.

At `67667af` loss also hit key generation, which then failed or never ended. Loss now begins once the keys exist.

## Ten thousand connections

| Sessions | Harness cores | One garbage collection | Sent 99% within |
|---|---|---|---|
| The SDK's stream, one for each (busy machine) | 12.1 | 240 to 390 ms, 81 MB of stacks | 126 ms |
| The same on 8 or 14 threads (busy machine) | 7.3, 9.2 | 160 to 360 ms | 184, 87 ms |
| A small HTTP/2 client, one goroutine each (busy machine) | 7.2 | about 60 ms, 18 MB of stacks | 598 ms |
| The same, collecting less often, with real packets (quiet) | 8.9 to 9.6 | | 5 to 18 ms |

Real clients do not share a collector. In one process, nearly every goroutine that allocated during a collection had to
help scan the stacks, so each collection stopped the load for as long as a request may take. The first guess was
contention between 32 threads, and fewer threads changed little. Fewer goroutines did. The price is a few hundred
lines of HTTP/2, and sessions that are not the SDK; `--api sdk` runs that when it is the subject.

## When the machine is the fault

With real sessions the harness and cluster use about 22 of 32 cores, and 0.1 to 0.8% of packets come over 5 ms late.
The report says so from 0.1%. In one run of `power-losses.json` the host withheld about eight cores: 14% of packets were
late, the load went out 1.5 s late, and under 3% of requests were in time from the first window on, before any fault.
The median answer took 8 s. Some of that may have been the harness's own, whose queue of replies to verify then held
only two seconds of single answers; it is now eight times as long. That run says nothing about failover.

## Many machines

A tap costs about 47 us of CPU a signature, as much as a coordinator on shared connections. Leaving batches undecoded
would save about a third, by its profile, and lose the solver, the sampling of shares and the tracing of takeovers. So it has two
settings, in the path and out of it, and the report says which.

`merge` used to refuse when a tap had died, so no test could cut the power of a machine with a coordinator. Syncing each
capture to disk would compete with the party's own syncs, and still lose the last moment, which is the one that
matters. It now checks what is left, fails on any reuse there, and names the machines whose capture is gone.
