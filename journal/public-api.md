# The public API: which server, and what a call costs

## The problem

One port has to serve JSON, unary gRPC and a stream of batches, from one schema. Each unary form must reach 30,000 calls a
second. The stream is on the signing path, where the whole cluster has about 100 us for a signature. We wanted it to cost
the coordinator 3 us a request at 4,000 requests a second, which is one coordinator's share of the peak.

## What was built

Commit bbf3606 has all three, and `go test ./internal/apiserver -run '^$' -bench .` runs them there.

- **Split**: the first four bytes of a connection send it to grpc-go or to net/http. JSON goes through a small router that
  reads the schema's HTTP annotations and calls the same methods.
- **connect and vanguard** on net/http: one handler for every protocol.
- **Bare TCP** with length-prefixed protobuf, on one goroutine. It is not a candidate, only the floor for any protocol.

The load runs in another process, so the CPU time is the server's. The signer costs nothing. Messages are 256 bytes, and
arrivals are Poisson. The two rivals skip authentication, checks, hashing and tags, and answer on the reading goroutine;
the split server does all its real work as a gateway. Figures are medians of three, on a 32-core Xeon VM that was busy
with other work (load average 17).

| Server CPU for a call, us | Calls in a batch | Split | connect, vanguard | Bare TCP |
|---|---|---|---|---|
| Stream, 4,000/s, 2 ms linger | 10 | 26.3 | 26.5 | 16.0 |
| Stream, 4,000/s, 8 ms linger | 34 | 12.7 | 11.6 | 6.7 |
| Stream, 30,000/s, 2 ms | 80 | 7.0 | 6.0 | 3.5 |
| Stream, 300,000/s, 2 ms | 620 (TCP: 810) | 3.4 | 2.3 | 1.3 |
| JSON, 256 callers | 1 | 44 (273,000/s) | 66 (202,000/s) | |
| Unary gRPC, 256 callers | 1 | 37 (105,000/s) | 128 (63,000/s) | |

We kept the split: unary gRPC costs under a third, JSON two thirds, and the stream is level. The price is that HTTP/2
carries gRPC only. Under TLS the server prefers HTTP/1.1, which gRPC clients do not offer, so others never notice.

On a real `oncesig dev` cluster with two coordinators, 30,000 a second, open loop and every signature verified, the last
four of six seconds gave p50 15 ms and p99 44 ms over JSON, and 13 ms and 36 to 39 ms over unary gRPC, with no refusal.
With the first two seconds counted, while the client opens its connections, JSON's p99 was 217 to 319 ms, and 904 ms with
259 refusals in one run on a busier machine.

## The 3 us goal was missed

We guessed that decoding and allocation would dominate, and planned a hand-written decoder. They do not. The cost is about
3 us for each call (half of it SHA-256, the seven tags and parsing the stamp) plus about 230 us for each batch. At ten calls
a batch the profile is 28% futex wake-ups and 28% socket calls. GOMAXPROCS of 1, 4 and 32 gave 28, 24 and 28 us. Even
bare TCP spends about 140 us on a batch here, so no protocol reaches 3 us with ten calls in one.

A private protocol would save at most 10 us a call at this rate, and less once answers cross goroutines as real ones must.
It would be a second transport that gRPC proxies cannot carry. A longer linger saves as much. On the real cluster at
4,000 a second, two runs each:

| Linger | The coordinator's whole CPU for a call, us | p50, ms | p99, ms |
|---|---|---|---|
| 2 ms | 71, 68 | 10.4, 10.9 | 17.1, 17.2 |
| 5 ms | 54, 59 | 11.8, 12.1 | 19.2, 19.4 |
| 10 ms | 53, 52 | 13.1, 14.1 | 23.8, 23.9 |

The default stays at 2 ms, because the latency is the caller's to spend. An idle stream never lingers.

Two choices were made by reasoning, and not measured against the alternative. Flow-control windows are fixed, since
grpc-go otherwise probes bandwidth with pings. And one timer watches all streams for a new stamp: a timer each would wake
10,000 idle streams 400,000 times a second.

## Failover in the SDK

A timeout on each request cannot tell a frozen coordinator from a slow cluster, and resending to a second coordinator costs
a takeover. So the stream has heartbeats, and the SDK acts on silence. `BenchmarkFailover` times the first request after
each fault: killed, refusing or lying, under 1 ms; saying that it is cut off, 52 ms; frozen, 101 ms; alive but signing
nothing, 151 ms. On the real cluster at 4,000 a second, the slowest request took 122 ms across a freeze and 78 ms across a
kill, and none failed. (A kill at a load average of 600 took up to 331 ms.)

Two first guesses were wrong.

- Heartbeats ran only while answers were owed. An idle client then never noticed a frozen coordinator, and would have kept
  making IDs from its last stamp until that closed. Idle streams are now pinged twice a second.
- Any request older than 150 ms went to a second coordinator. Under overload that is every request. Now a coordinator that
  is still returning signatures is left alone for 1.2 s.

One thing is not explained. With the machine's load average above 130, three such runs fell into seconds of "overloaded"
refusals, one of them with no fault injected and two after the second change. The coordinator's window was then resized
from throughput (988ba47). Runs since, on a quieter machine, have not shown it; a 400 ms freeze of all seven parties cost
at most 608 ms and no failure. We do not know which of the two differences cured it.

We suspected the SDK's retries of feeding it, and tested that: at 20,000 a second, all parties were frozen for 200 ms seven
times over. With a pool of 1.5 million, new requests were quick again within half a second of the last thaw. Backing off
to 1 s in place of 250 ms was no better, and more requests ran out of time (2,080 and 4,549, against 988 and 257). With no
retries at all, recovery was immediate and over 24,000 failed. So the backoff stays. One run with a pool of 600,000 took
2 s to recover, and 23,000 requests failed; we did not find out why.

## Smaller decisions

- **Who is asking.** The coordinator queues by client, so it has to know the client before the parties have checked any
  tag. A tag on each request would do, but a credential for each client and coordinator costs one X25519 and then a cached
  hash, and fits an HTTP header. It can be replayed by whoever sees it, which TLS prevents; it would gain a place in the
  queue and no signature.
- **Strict JSON.** Unknown fields and a missing `message` are refused. Protobuf's usual leniency would sign the empty
  message, or sign under a fresh ID, after a typing error.
- **Labels in NFC.** Sending a list again with accents decomposed, as some systems save them, silently made a second key
  for the same customer.
- **OpenAPI.** gnostic's generator left out refusals and authentication unless the schema imported its annotations, which
  every user of the schema would then need. A plugin of 150 lines in `tools/` replaced it.
- **No batch verification in the SDK.** Each caller runs crypto/ed25519 on its own goroutine. That is about half of the 100 us
  that a call costs the client at 30,000 a second, but it is a check that shares no code with the signer.
