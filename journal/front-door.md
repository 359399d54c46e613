# One front door

## The problem

The published figures put 10,000 sessions on one stream. As 10,000 TLS connections they collapsed a coordinator: 1,620
signatures a second by JSON, and 2 by gRPC. Four connections with no token could kill one. Each interface had its own
checks, gRPC read and decoded a call before any of them, and only signing had a fair queue. Nothing bounded connections,
so the collector thrashed against a fixed 512 MiB.

## Shares

One rule, `admit.Pool`, now divides every resource: connections, undecoded input, calls under way, requests at the
coordinator, and questions about keys. A client may hold seven times what it leaves free. The old rule, as much as it leaves
free, would give a lone client half of 19,000 descriptors, which is short of the brief's 10,000 sessions. Strangers keep the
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
| An HTTP/2 server of our own | The least memory, but a parser that faces strangers. Not built. |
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
connection cannot carry that load 70 ms. [More connections](sdk-failover.md) later replaced the padding.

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
