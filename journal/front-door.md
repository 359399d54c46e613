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

Traefik offers HTTP/2 and HTTP/1.1, and sends both JSON and gRPC over whichever wins. Such a connection now goes to net/http,
which passes gRPC calls through a pipe to the one gRPC server. gRPC's own `ServeHTTP` was the obvious choice, but it reads
without bound, into 16 KiB buffers however small the frames. The price is that curl and Go's default client now send JSON
over HTTP/2, which costs more.

## Memory

The default is now the cgroup's limit or half the machine. Alone that would break the bar of 1.5 GiB, since the collector's 400%
suits a heap of 50 MB and not one of 500. So the percentage falls as the heap grows. With 256 MiB of garbage allowed,
10,000 gRPC connections kept 17% in time: a third of the CPU went to collecting, most of it as assists inside calls. With 512 MiB they kept
100%, though the machine was also quieter by then.
