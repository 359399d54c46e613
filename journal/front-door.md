# One front door

**Stands.** The code is in `internal/node/apiserver`.

## The problem

The published figures put 10,000 sessions on one stream. As 10,000 TLS connections they collapsed a coordinator: 1,620
signatures a second by JSON, and 2 by gRPC. Four connections with no token could kill one. Each interface had its own
checks, gRPC read and decoded a call before any of them, and only signing had a fair queue. Nothing bounded connections,
so the collector thrashed against a fixed 512 MiB.

## Shares

One rule, `admit.Pool`, now divides every resource: connections, undecoded input, calls under way, requests at the
coordinator, and questions about keys. A client may hold seven times what it leaves free. The old rule, as much as it leaves
free, would give a lone client half of 19,000 descriptors, which is short of the peak's 10,000 sessions. Strangers keep the
old rule, and count as one, since anyone can make client keys. Floods end up with equal shares, and nothing is ever taken back.

Connections needed more, because a new one has no caller yet. We first planned a small lobby for those. But honest clients
dial 10,000 at once and call later, so the lobby may use all free room, and its oldest makes way only when there is none.
When that one is under a second old, the newcomer is closed unanswered. Holding it in the kernel's backlog until it could
be given a `Refusal` would, by our arithmetic, take 5 s with 7,000 excess clients redialling.

## Bad requests

A client with 500 recent denials was throttled, because each burns nonces. So one disabled key halved all of its client's
traffic. We sketched a cache of bad keys, and then one of good keys, since unknown keys never repeat. Then we saw that a
denied request burns exactly what a signed one does, so a client gains nothing by it. Only a revoked client does. After 256
denials in a row it becomes a stranger again, whose calls are put to the parties first. Nothing else is left of `maxStrikes`.

## Counting gRPC's input

grpc-go buffers a whole window for each call and tells nobody. Its tap sees the headers first, which is enough to
authenticate, but a stranger can make a valid credential.

| Way to bound it | Why not |
|---|---|
| Small windows | 64 KiB is the least, and a flooded stream needs 4 MiB (overload.md). |
| Charge each call the largest message | 256 calls at once would fill 128 MiB. |
| Serve gRPC from net/http | Over three times the CPU (public-api.md). |
| An HTTP/2 server of our own | The least memory, but our own code would face strangers. [Built later, and dropped](#no-goroutine-for-a-connection). |
| **Read frame headers as they pass** | Built: `meter.go`, 110 lines that change no byte. |

## Traefik

It offers HTTP/2 and HTTP/1.1, and sends both JSON and gRPC over whichever wins. We built both answers. In each, gRPC calls pass
through a pipe to the one gRPC server; its own `ServeHTTP` reads without bound, into 16 KiB buffers however small the frames.

| 10,000 JSON clients that offer both, at 30,000/s, on a busy machine | Coordinator, us | In time | MiB |
|---|---|---|---|
| HTTP/2 wins, and net/http serves it (cc54ab7) | 326 | 51% | 1,193 |
| **HTTP/1.1 wins, and carries gRPC in chunks** (8951a0e) | 102 | 96% | 812 |

The first is the standard way, but curl and Go's default client offer both too, and would all have paid for it. A proxy that
cannot send trailers over HTTP/1.1 must offer only HTTP/2 for gRPC.

## Memory

The default is now the cgroup's limit or half the machine. Alone that would break the bar of 1.5 GiB, since the collector's 400%
suits a heap of 50 MB and not one of 500. So the percentage falls as the heap grows. With 256 MiB of garbage allowed,
10,000 gRPC connections kept 17% in time: a third of the CPU went to collecting, most of it as assists inside calls. With 512 MiB they kept
100%, though the machine was also quieter by then.

## What a JSON call costs

The aim was 3.0 V for the whole cluster, where a stream cost 2.35 and JSON 4.0. We expected parsing to matter. It did not, until
the process stopped sleeping. At 4,300 calls a second each call woke the coordinator and ran with cold caches: binding a 600-byte body took
about 10 us. Yet a busy coordinator passes calls on only every 12.5 ms. `host/paced` keeps API sockets out of Go's poller, and
looks at them twice in each period. A stream that sends real batches is taken out of that, since it paces itself.

| `example-peak`, 10 s, a quiet 32-core EPYC, one run each | Coordinators, us | Cluster, V | In time |
|---|---|---|---|
| JSON on pooled connections, read as it comes | 170 | 4.81 | 99.4% |
| The same, paced (18680b7 and after) | 123 | 4.17 | 98.9% |
| JSON, a connection for each of 10,000 sessions, as it comes | 260 | 6.35 | 53.3% |
| The same, paced | 166 | 4.78 | 95.4% |
| Streams | 47 | 3.16 | 100% |

**The aim was missed.** JSON costs 1.0 V more than a stream, where it cost 1.65 more, but on that machine the stream itself is over 3.0.
The two builds also differ by ten minutes of other work. In a paced profile the reply's `write` is 21% of the coordinator, the read 7%,
`http.ReadRequest` 7%, binding 5%, the door 4% and rendering 4%; nothing of ours is left that is large. We did not find why the JSON runs have a
slow tail. These sessions dial a new connection whenever two calls overlap, so a stall feeds itself; `crowd`, whose sessions do not, kept 100%.

We looked again with a connection for each session, on a machine with 29 of 32 cores busy. JSON cost coordinators 128 us, and streams 116. In the
streams' profile the socket's `write` is 22%, gRPC's writer 8% more, its reader 6%, and the tick over all streams 5%. One call to a packet is the
cost: shared streams make one write for dozens of answers. Ticking only the streams that owe something would save under 0.1 V, so we changed nothing.

Two smaller steps came first, and were not measured alone. Connections are served by a loop around `http.ReadRequest`, since
net/http's server starts a goroutine for each request; the parser is still the library's, which was our objection to
earlier fast paths. And protojson gave way to a binder on `jsontext`, because it cannot see a null, count a list or take
base64 with line breaks.

## More connections than there is room for

Our first answer was a `Refusal` for each. With 50,000 JSON sessions and 19,000 descriptors, the refused came straight back,
and their handshakes took nine cores: of the third that had seats, about 60% were in time. Now addresses that were just turned away share
250 handshakes a second, and their other connections are closed unanswered. Other addresses are not affected.

A `Refusal` under TLS costs a handshake, so we then tried giving those addresses an eighth of the cores. One run of 8 s each, on a quiet box:

| 50,000 connections | Excess told why | Answered within a second | p99 of the served | Coordinator, us |
|---|---|---|---|---|
| JSON, 250 a second (30813a5) | 1% | 100% | 162 ms | 245 |
| JSON, an eighth of the cores (52e506d) | 23% | 95.0% | 1,233 ms | 476 |
| gRPC, 250 a second | 6% | 99.96% | 871 ms | 345 |
| gRPC, an eighth | 7% | 99.1% | 491 ms | 463 |

The callers' side of each handshake ran on the same cores. We kept the low rate, and added a store of 1,000, so that a passing excess is told why.
A lasting one is still mostly closed unanswered, which **misses the aim**. It needs descriptors and memory for a seat, not a cheaper refusal.

## The SDK's connections

A client kept a stream to every coordinator, so adding coordinators relieved none. It now keeps two, or four once it makes
20 calls a second, which bounds a cluster's connections by its load. Four outlast any three machines.

An idle standby may send only ten packets. `bench/standby` freezes the coordinator of a client that makes 4,300 calls a second, with
standbys 70 ms away. The figure is the milliseconds of traffic that took over 250 ms; when three clients of seven are hit, the bar
allows 233. Two runs each, on a busy machine.

| Design | One frozen | Three | One, 0.1% loss | Three, 0.1% loss |
|---|---|---|---|---|
| Cold (f263ea0) | 1,408; 1,086 | 967; 728 | 1,831; 1,555 | 1,061; 613 |
| Standbys take turns (37bcc3f) | 502; 733 | 496; 704 | 382; 506 | 774; 1,155 |
| Turns, and new calls leave after 50 ms of silence | 247; 228 | 417; 478 | 295; 291 | 448 |
| Turns, and padded pings (228bd09) | 137; 150 | 139; 141 | 145; 185 | 524; 366 |

We had argued that padding could not help under loss, since it brings a connection's first loss forward. It helped all the same, so all three
are kept. It costs a quarter of the client's traffic for each distant standby, so it can be turned off. The last column still misses: one lossy TCP
connection cannot carry that load 70 ms. [More connections](failover.md#a-distant-standby) later replaced the padding.

## Results

`bench/crowd`, TLS, 30,000 a second for 8 to 10 s, on 32 cores shared with parties and load. Only rows marked quiet had the machine to
themselves; in the others its load average was 30 to 360. Every run is given.

| Load | In time | Coordinator, MiB |
|---|---|---|
| 10,000 connections, JSON | 100%; 94% at load 355 | 672 |
| gRPC; streams (quiet, and once more each) | 100%; 100% | 1,029; 1,328 |
| 5,000 SDK clients at 2,000 a second | 100% | 414 |
| 10,000 SDK clients, three coordinators | 100% at load 30; 0.6 to 40% in six runs at load 67 to 218 | 940 to 1,219 |
| A disabled key; 5% unknown keys | 100%; 100% | 769 |
| Half-sent gRPC calls, with no key or a stranger's; the same over HTTP; empty `VouchKeys` | 100%; 99.9%; 100% | 961 |
| Strangers' key and status calls | 99.6%, then 100% with dearer status | 797 |
| 50,000 JSON connections, a third of which fit | 35%; 95% (quiet) and 98.9% answered within a second | 964 |
| 50,000 gRPC connections | 22%; all answered within a second | 1,333 |
| 512 MiB: JSON; streams (quiet); gRPC; half-sent calls | 51%; 22%; 28%; 100%. All answered within a second | 439 |
| 512 MiB: streams at load 194, before connections' room was cut | 0.2%; 85% answered within a second | 424 |
| 512 MiB: 10,000 SDK clients | 0 to 1% in three runs; 3 to 11% signed | 407 |

Later runs of 8 to 10 s, at load 20 to 50 unless marked. The SDK's large runs are in the next section.

| Load | In time; MiB | Under 512 MiB: in time; answered within a second |
|---|---|---|
| 10,000 connections: JSON; gRPC; streams (quiet) | 100% each; 788, 1,004, 1,291 | 54%; 21.5%; 21.5%, which is all that have seats; 100% |
| 5,000 SDK clients at 2,000 a second | 100%; 374 | 64%; 67% |
| A disabled key; unknown keys; strangers | 100% each; 780 | 100%; 100%; 99.97%; 100% |
| Half-sent gRPC calls | 100%; 778 | 45% as the load rose to 51, and 100% at load 110; 100% |
| Half-sent HTTP bodies | 100%; 1,022 | 72% as the load rose to 126; 100% |
| Empty `VouchKeys` | 100%; 754 | 15%; 69% as the load rose to 342 and disks stalled. 100%; 100% at load 126 |
| 50,000 connections: JSON; gRPC (4868bb8, load 90 to 126) | 33%; 20%. 100% and 99.99% answered within a second | not run |

## Thousands of SDK clients

With 10,000 clients, one stall became a collapse. We first blamed the starved load process. Clients were made to wait 2 s before dialling a further
coordinator, and to share what they know of stalls, which cut connections given up as dead from 36,000 to 120 but did not end it. Waiting 600 ms after a stall
before a second try kept 2% and 30% in time, and was dropped.

The cause was the product. Three rules that suit a few busy clients each add work when things are slow:

- A stream that is owed an answer gets a heartbeat every 50 ms, which costs as much as an answer. Once every client waits, that is 200,000 writes a second for 30,000 calls.
- A coordinator that is slow but signing is left alone. But a client with one call sees no other signatures, and its average took 16 answers to move. So past 150 ms every call was sent twice, and each second try is a takeover.
- A client with no seat redialled three coordinators twice a second.

Now a coordinator counts its waiting streams, spaces their heartbeats to about 5,000 a second, and says by how much in each batch (`slack_millis`). The SDK waits that
much longer, and pauses as long after a refusal. A quiet client's average follows its latest answer, and a process's redials share one pace. The three
were measured only together. The price is that a crowd leaves a frozen coordinator up to 750 ms later; below 375 waiting streams there is no slack.

We did not build a budget of second tries for each process, since real clients are separate processes and only the coordinator sees the crowd. Nor did we take
heartbeats from quiet clients, which would slow their failover when there is no crowd. Our first version let slack excuse any refusals, so two coordinators
that signed nothing could have kept a client from a third (5a12225 ends that).

Runs of 8 to 10 s, with 10,000 clients, three coordinators and 30,000 calls a second. Every run is given.

| Code | Machine | In time | Signed | Coordinators, us | MiB |
|---|---|---|---|---|---|
| Before | load 66 | 2.5% | 14.6% | 2,765 | 1,314 |
| After (a995457) | load 44; 63; 71; 50 and profiled | 65.8%; 87.7%; 36.6%; 8.7% | 99.8%; 100%; 99.9%; 98.2% | 172 to 217 | 1,106 |
| After | quiet | **100%**, p99 78 ms | 100% | 142 | 954 |
| After | quiet, but its host took 50 s of CPU from it | 62.8% | 100% | 196 | 958 |
| After, the clients in 40 processes and not 4 | quiet | 43.9% | 99.8% | 230 | 1,114 |
| After (4868bb8) | load 81, rising to 118 | 4.3% | 68.4% | | |
| The same, for 15 s | load 43 | 84.2% | 100% | 241 | 1,037 |
| Before, 512 MiB | load 82 | 0.4% | 15.8% | 1,128 | 413 |
| After, 512 MiB | load 79; quiet | 18.6%; 30.5% | 32.6%; 32.6% | 433; 1,071 | 419 |

**Slowness no longer multiplies the work, but 99% in time held in only one run.** The load itself takes about 280 us a call, a quarter of it verifying, so the
cores have little to spare and a backlog takes seconds to clear. In the one run that we traced, lateness began as the load processes collected garbage, for 300 to 500 ms each.
In the two slow quiet runs it began in the first second, and we did not find why.

Under 512 MiB a third of the clients have seats, since each holds two. The rest get `ErrRetry` only at their deadline, as the SDK promises, and **not within a second**.

## No goroutine for a connection

A connection for each session still cost coordinators two to three times what shared streams did. We had called that profile flat, and blamed the
write. But one atomic load in the tick took 4% of it, so it was flat because of cache misses. Each connection had six goroutines, a call woke four
of them on cold stacks, and the tick visited 13 idle streams for each signature.

`paced.Crew` now runs the steps of a whole burst of connections on one warm stack. An HTTP/1.1 connection has no goroutine unless its request comes in
pieces, and `Sign` goes on from the coordinator's answer without waiting for it. A burst's calls reach the coordinator in one step. For gRPC we built two designs.

- **Our own connection state** around `http2.Framer` and `hpack` (65c1860): 700 lines for streams, windows and deadlines. A call is one read and one write.
- **grpc-go, with our stream on the crew** (bdaab81). A step must never wait, so the meter now finds the ends of messages, and a stream reads only whole ones. It
  sends only once gRPC has given the last buffer back. That leaves two wake-ups for a call, and four goroutines.

| One run each, on a busy machine | Before | Our own | grpc-go and the crew |
|---|---|---|---|
| `example-peak`, profiled: coordinators; cluster | 2.25 V; 4.40 V | 1.51 V; 3.55 V | 1.87 V; 3.81 V |
| 10,000 TLS streams to one coordinator | 1,291 MiB (earlier) | 89 us, 776 MiB | 140 us, 1,063 MiB |
| 10,000 SDK clients under 512 MiB, in time | 18.6% (earlier) | 100%, p99 47 ms | see below |

**The faster one lost.** Flow control and stream states on the public port are where HTTP/2 servers have had their floods, and ours would have had no other
users to find them. It passed the API's tests at once, and was never fuzzed. The price is about 0.35 V, and a connection of 40 KiB where one of HTTP/1.1 measures 8.

Then on a 32-core box to itself, whose host was busy (V was 89 to 97 us), three runs of 8 s in turns. The later build has 20 minutes of other work too.

| `example-peak`, 10,000 connections | Before (fce9ebe) | After |
|---|---|---|
| Streams: coordinators, V | 1.85; 1.56; 1.65 | 1.41; 1.52; 1.59 |
| Streams: cluster | 4.64; 4.10; 4.32 | 3.79; 4.17; 4.31 |
| JSON: coordinators | cut off; 1.78; 1.85 | 1.42; 1.51; 1.48 |
| JSON: cluster | cut off; 4.36; 4.54 | 3.81; 4.02; 3.95 |

**3.0 V is still missed**, and for streams the gain is within the noise. On the busy machine shared streams then cost coordinators 0.69 V, a connection each 1.73,
and JSON 1.77 (97.5% in time, at load 114). The reply's `write` alone is a fifth of a coordinator, about 0.4 V, since on loopback it also runs the receiver's TCP. Parties take 1.9 to 2.7 V.

Reads used to come twice in a period, the last 2 ms before the dispatch. On small machines that burst seems to have ended after it, and waited a whole period more.
Looks now come 10.5, 4.5 and 1.5 ms before, so a late burst is a small one. We reasoned this out, and did not measure it alone.

## SDK clients again

On a box to itself, three runs of each in turns:

| 10,000 clients, three coordinators | Before (fce9ebe) | After (07f73d9) |
|---|---|---|
| In time | 77.3%; 100%; 100% | **100% in all three** |
| p99, ms | 1,506; 101; 113 | 54; 86; 68 |
| Coordinators, us; the most MiB | 201; 142; 132; 976 | 121; 112; 115; 804 |
| Under 512 MiB: signed | 32.6%; 32.5%; 32.9% | 86.8%; 87.1%; 85.3% |
| Under 512 MiB: in time | 31.6%; 31.1%; 32.6% | 71.2%; 64.7%; 81.2% |
| Under 512 MiB: answered within a second | 32.6%; 32.5%; 32.9% | 85.2%; 83.1%; 84.8% |

The one bad run on default settings is the one whose host took 17 s of CPU from it, against 1 to 4 s in the others. That fits the earlier misses: load and
cluster need most of the box, so a stall takes seconds to clear. We found no further fault on either side.

Under 512 MiB two things helped. A connection is charged 12 or 48 KiB until it needs large buffers, and the old 32 or 80 from then on. And a client's
streams that only ping now give their seats to its calls, since half of all seats had gone to standbys.

The table's runs charged 40 KiB, which is what we measured. That left the collector 70 MB, and on a machine at load 143 it took 35% of the CPU: 43% were signed, and 1% in time.
The last 13% also never got seats, we think because a client that had once used both its connections kept both for 15 to 30 s. So the charge became 48 KiB, and that time 2.5 to 5 s.
Its one run, at load 86 to 119, signed 48% and kept 7% in time. **That is a miss, and we have no quiet run of it.** Clients without a seat still try until their deadline.

| Under 512 MiB, 6 s each at load 21 to 39 | In time | Answered or closed within a second |
|---|---|---|
| 10,000 connections by JSON | 100% (it was 54%) | 100% |
| By gRPC; streams | 35.8% each, which is all that have seats (it was 21.5%) | 100% |
| 5,000 SDK clients at 2,000 a second | 100% (it was 64%) | 100% |
| Half-sent gRPC; half-sent HTTP, with and without a key; `VouchKeys`; strangers; a disabled key | 100% each | 100% |
| 50,000 by JSON, at load 103 | 31.8% | 100% |

On default settings at load 92, 50,000 JSON connections kept 30.4% in time. By gRPC, in turns at load 75, the old build kept 34.2% and the new 29.8%.
**Twice at load 130 the new one signed only 4%**, with the parties slow, and answered 96.5% within a second; the old was not run then.
Unary gRPC on 10,000 connections kept 23%, 91% and 100% at loads of 93 to 124, and the old build 53% at 121.

Without TLS every excess connection now gets a `Refusal`, if the lobby has room for it. **Under TLS 1.5% of the excess does by JSON, and 8% by gRPC**, as before: it costs a handshake, and those have no cheap form.

## Handshakes

When three machines died, 1,667 sessions dialled one coordinator of four cores at once. Its own steps waited up to 400 ms behind their handshakes, and it refused callers that had never moved.

| `BenchmarkHandshake`, on a busy machine | The server's us |
|---|---|
| A P-256 certificate and X25519MLKEM768; with no tickets; resumed | 458; 461; 323 |
| P-256 and X25519 alone | 332 |
| Ed25519; P-384 | 418; 768 |
| RSA-2048; resumed; RSA-4096 | 1,583; 372; 8,025 |

Only the certificate matters much, and that is the operator's choice. We would not give up ML-KEM for a quarter. So one handshake computes for each four cores. It takes
its turn after the client's hello and gives it up before it writes, so a slow peer holds nothing, and one that has gone is skipped.

In order, a line that stays long serves each caller just as it gives up. So we first took the newest first (6ec3350), but then a caller who came just before
50,000 others waited until the seats were gone. Now the line is in order, and a second's wait sends a caller behind the newcomers. The price is that
a flood of hellos delays new connections sooner than it did. We have not repeated the run with the dying machines.
