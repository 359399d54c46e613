# JSON callers behind HAProxy

**Stands.** `deploy/haproxy.cfg` has the plain checks and the 400 connections.

## The problem

Callers without the SDK need something else to move them off a gateway that dies, freezes or is slow. The aim is 99% within 250 ms from one
second after the fault. `BenchmarkBalancer` in `test/interop` runs the shipped configuration under HAProxy 2.6.12, with TLS on both sides.

## What failed

| Configuration | Result | Cause |
|---|---|---|
| Checks under TLS, and 300 ms to connect | 0 of 160,000 calls signed, before any fault (9,500 connections, 10,000/s) | Checks waited in the gateways' queue of handshakes, so every gateway was put out, and handshakes that timed out began again. |
| Checks in plain HTTP, and 3 s to connect | 26,438 of 32,000 unsigned (3,000 connections, 2,000/s) | HAProxy pools no idle connection once a quarter of its descriptors are in use, callers' included. Each request then made a handshake. |
| The same, with `tune.pool-low-fd-ratio` and `tune.pool-high-fd-ratio` raised | below | |

The first guess was that a step in load made the crowd of handshakes. The pool's limit was probably the root of both failures, and the plain checks were
not measured apart from it. They stay, since a failover makes such a crowd too. The admin listener would have served for checks, but it is on loopback only.

## The first runs

Each row is one run at 2,000 calls a second, on one 32-core machine that was busy with other work (load average 70 to 140). Figures are the share of first tries signed within 250 ms.

| Fault | Connections | The 5 s before | The 10 s around it | 10 s from a second after | Unsigned |
|---|---|---|---|---|---|
| Freezes | 3,000 | 99.99% | 99.89% | 100% | 0 |
| Its replies take 150 ms longer | 3,000 | 94.7% | 97.3% | 100% | 0 |
| Runs for 10 ms in every 160 | 3,000 | 99.6% | 99.7% | 100% | 0 |
| Is stopped by SIGTERM | 3,000 | 100% | 100% | 100% | 0 |
| Is killed | 3,000 | 57.4% | 78.6% | 54.1% | 2,924 |
| Freezes | 9,500 | 35.9% | 18.0% | 0.3% | 9,824 |

The last two runs missed, and were already missing before their faults. They ran at the same time, as the load average rose to 143, so they cannot tell a starved machine from a collapse that
the configuration feeds. Their callers saw connections closed with no reply.

## The collapse was the configuration's

With half the machine idle, the full size (9,500 connections, 10,000 a second) still signed only 5.6% in time before any fault, and none after. HAProxy's four threads were full, two thirds
of it in libcrypto, and the machine saw 1,200 to 2,800 new connections a second for as long as the load lasted. The step in load had delayed calls, each delayed call asked for a connection of its own, and `maxconn 2000` allowed
6,000 handshakes at once. Those take longer than the timeouts, so we infer that they were given up and begun again. With `maxconn 400` there are 1,200 handshakes, once, and HAProxy then needs 1.6 cores.

HTTP/2 to the gateways would need almost no handshakes, but the port keeps HTTP/2 for gRPC ([front-door.md](front-door.md)). HAProxy 2.6 cannot open connections ahead of need.

| `maxconn 400`: in time from a second after the fault | Shared machine | Quiet machine |
|---|---|---|
| Is killed | 100%, twice | 100% |
| Is stopped | 100% | 100% |
| Freezes | **57.0%**, and 9,192 unsigned, as the load average rose to 76 | 99.97% |
| Replies late | **94.0%**, beside two builds | 100% |
| Limps | 100% | 100% |

Nothing was changed between the two columns. In the run at 57%, both other gateways failed their checks too, and HAProxy answered `retry` itself.

**The 10 s around a fault still miss**, at 81 to 86% on the quiet machine. That window begins with the step from nothing, and 1.4 to 1.9 s of calls are late while the connections open.
Its second half, which holds the fault, was 99.5 to 100% in time.

## A starved HAProxy still collapses

`oncesig-harness drive --balancer` was tried with three HAProxies, four gateways, 10,000 connections and 3,000 calls a second, all on four cores. With one thread for each HAProxy and a gateway killed, 100% were in time from a second
after the fault, and 99.98% in the worst 10 s that held it. In two other runs the step from idle was never recovered from: once with four threads each, and once beside a build. HAProxy put the gateways out again and again, and callers were told that it had none.
We infer that it was too short of CPU to read its own checks within 100 ms. That has not been mended.

## On separate machines

Three HAProxies, four gateways and three load machines had eight cores each, in one site. The seven 4-core parties were in three. There were 10,000 connections and 30,000 calls a second, with 1,500-byte packets and 0.1% loss between sites.

| Run | The first 10 s | The worst 10 s that hold the fault | From a second after it |
|---|---|---|---|
| Killed, at 364785f, with new connections | 68.9% | 99.88% in the fixed window | **84.7%** in the last fixed window |
| Freezes, with new connections | 78.1% | 99.75% | 100% |
| Killed | 99.81% | 99.90% | 99.97% |
| Sends 150 ms late | 99.90% | 99.87% | 100% |

The last three are of "Share out a moderate load only for a queue that stands". In the first, the median was 110 ms for [that reason](staying-home.md#sharing-out-too-readily). Its miss came 25 s after the fault, when one HAProxy, on a machine that
was losing a core to its host, put three sound gateways out in turn. The gateway was taken out 0.14 to 0.21 s after it was killed or froze.

## What the configuration does

- It asks each gateway for `/readyz` ten times a second. A gateway fails that check when it cannot sign, when it is stopping, and when it is too slow
  though its parties are not. That lasts for a second after its links to the parties have stalled, or for about five if they keep doing so. The check also fails if the answer takes over 100 ms, which catches a frozen gateway or a slow network.
- One failed check takes a gateway out, and two seconds of good ones bring it back. If every gateway is out, it uses all that still run, so an
  overload or a distant balancer does not become an outage.
- It sends a request to another gateway after `retry`, a lost connection, or 1.3 s without an answer. A gateway answers within a second, so only a
  frozen one takes that long.
- A listing of keys may take 6 s, and making keys a minute.
- For 10 s after a call has taken over 2 s, it keeps only 100 calls and half a second's worth under way, and gives the rest `retry` at once.
  A balancer that is short of CPU thus gets through its handshakes, and recovers. Its own refusals do not prolong that time.
  It does not time calls about making or listing keys, or a body of over 8 KiB, which arrives at its caller's pace.
- Its own errors are JSON, as a gateway's are. Their code is `retry`, or `invalid` for a request that it cannot read.

## The figures with 400 connections

These are the requests signed within 250 ms in the worst sliding 10 s, one run each. 10,000 TLS connections sent 30,000 JSON calls a second through three HAProxies to four gateways, each on an 8-core machine of its own in one site.
The parties and the network were [as on the performance page](runs/measurements.md#the-method-for-040).

| One gateway | From a second after the fault, with its return | The window that holds the fault |
|---|---|---|
| Is killed | 99.97% | 99.90% |
| Freezes | 100% | 99.75% |
| Sends 150 ms late | 100% | 99.87% |
