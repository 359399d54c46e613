# The public API: which server, and what a call costs

**Stands in part.** One port still serves grpc-go and HTTP/1.1. The SDK now [fails over by tries, and verifies in batches](sdk-calls.md).

[front-door.md](front-door.md) and [credentials.md](credentials.md) have since replaced the JSON server and the credential described here.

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

So a fixed linger stayed at 2 ms, because the latency is the caller's to spend, until
[pacing](#one-batch-for-each-dispatch) gave the saving for nothing. An idle stream never lingers.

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

## The herd after an outage

`test/promises -sdk-rate 10000 -keys 2000 -pool 5000000 -faults pause-4 -duration 25s -seed 3` stops four parties for 4 s, four
times. By the end of each stop, 20,000 calls wait. They overran their 2 s timeout by up to 1.9 s, and once kept the cluster
overloaded for 7 s. (Part of that was the coordinator's sweep, mended in 0722049.) Each call had its own timers, and nothing
counted the calls. These runs shared twelve cores with other work, and each row is one run.

| Design | Calls over 2.25 s | Slowest |
|---|---|---|
| Each call retries alone | 877 | over 2.4 s |
| Retries take turns. All who await a stamp wake, and then take turns, an eighth at once. | 2,918 | 2.59 s |
| Only 16 await the stamp and the rest queue; an eighth at once, for longer (5a6c49b) | 287 | 2.46 s |
| A 48th at once, for a shorter turn (d0c12d2) | 0 | 2.14 s |
| With a bound on first tries (0a1ab5d) | 0 | 2.04 s |

Our first guess was that retries made the herd. They did not: a coordinator that cannot sign has no stamp, so most calls were
waiting in `NewRequestID`, and looked new when they reached `Sign`. Our second was that only the rate of release mattered. An
eighth is 2,500 signatures, or 90 ms of verification, and the timers of the calls that expire meanwhile queue behind it.

We rejected two designs unbuilt. Newest first suits an open loop, but starves most workers of a closed one. A random delay in
proportion to the waiting calls is simpler than turns, but sends as much to a slow cluster as to a quick one.

**Floods.** Closed loops of callers on one `Client`, for 5 s on a dev cluster. Turns for retries were not enough: the
coordinator's long queue looked like its failure, and calls went to the other coordinators too.

| Callers | Design | Signatures a second | Failed | Client's CPU for each, us |
|---|---|---|---|---|
| 10,000 | No turns | 54,000 | 0 | 76 |
| 10,000 | Turns for retries | 70,000 | 0 | 69 |
| 40,000 | No turns | 20,000 | 32,618 | 259 |
| 40,000 | Turns for retries, three runs | 11,000 to 23,000 | 30,743 to 46,461 | 190 to 256 |
| 40,000 | And 8,192 first tries, two runs | 25,000, 39,000 | 5,011, 1,358 | 86, 88 |

**Locks.** At 30,000 a second the same faults still broke promises in two runs of two. A goroutine dump had 5,200 calls
queued for a link's mutex, only to read its health, ahead of the reader whose lateness counts as silence. Health is now read
without the lock, and a timer that fires late is not held against the coordinator (5e689e1). The one run since kept every promise.
The worse of the two failures may have been the checker's. In Go 1.26, shrinking the stack of a goroutine that waits for a mutex
walks the mutex's whole queue. After we stopped the checker for 2 s, 43,000 waited for its recorder, `runtime.adjustsudogs` took 96% of its
CPU, and in another such run it stood still for over a minute.

**Not solved.** A client that stops for 2 s at 30,000 a second then makes 60,000 calls at once. With the recorder's lock replaced by
a channel, three clients and the cluster on twelve shared cores signed 17,000 to 43,000 a second afterwards, and calls still took 0.7 to
1.7 s when the load ended 10 s later. Oldest first drains a queue only with capacity to spare, and we did not find where that went.
The next thing to try is a bound on first tries that follows the latency; a lower fixed one would cap distant clients.

## One batch for each dispatch

A busy coordinator passes calls on every 12.5 ms, but the SDK woke it every 2 ms. To send once, just in time, the client needs
the coordinator's phase and the one-way delay. Wall clocks give neither safely, and the arrival of answers is blurred by the
parties' syncs. So a batch carries the client's clock, and the coordinator adds how long the batch has to wait. The client
averages that, and sends early by a margin that follows the jitter.

At the peak (12 s, 2,000 keys, shared cores), coordinators took 21.3 to 23.2 us a signature with pacing and 24.7 to 26.4 without,
in five runs each. Between runs p99 seemed 2 ms worse, and we nearly widened the margin. That was noise: giving each coordinator's
stream its own rule within one run showed the narrowest margin to be best, although 2% of its batches are late.

| Sent early by | p50 in three runs, ms | p99 |
|---|---|---|
| (every 2 ms) | 13.7, 14.6, 13.2 | 23.6, 27.1, 21.5 |
| 0.25 ms + 2 mean deviations, kept | 13.5, 14.5, 12.9 | 23.3, 28.0, 20.9 |
| 0.5 ms + 3 | 14.2, 15.1, 13.5 | 24.4, 29.1, 21.6 |
| 0.5 ms + 5 | 14.8, 15.7, 14.2 | 25.1, 27.7, 22.8 |

By `perf`, the API is now about 3.4 us of a coordinator's 21: decoding 0.9, checks and hashing 0.7, answers 0.6, and gRPC's
reader and writer 1.0, not counting its share of the poller. A lone caller's p50 is 2.1 ms, as before.

## Parsers of our own: faster, and removed

`BenchmarkAPI` gives the server's CPU for a call, on one thread at 4,000 calls a second. Variants ran side by side on a busy
machine, so compare only within a group. Figures are medians of three to seven.

| API | Variant | us | Kept |
|---|---|---|---|
| Stream | Every 2 ms; paced (two runs each) | 6.3; 4.7 | paced |
| Stream | Library decoder; decoding in place (6bfb992); and pooled answers | 5.6; 5.3; 5.3 | library |
| Unary gRPC | A goroutine for each call; 256 kept, whose stacks have grown | 39; 36 | kept goroutines |
| JSON | net/http and protojson | 50 | yes |
| JSON | Plain sign calls read and written directly (50ad9fe) | 44 | no |
| JSON | And their HTTP too, on connections taken from net/http (a3b2be6) | 29 | no |
| JSON | Direct JSON on fasthttp 1.80, as a sketch with no refusals (not committed) | 31 | no |

Each parser was fuzzed against its library and never disagreed. They went all the same: each is logic written twice, and two
readings of one HTTP request are how requests get smuggled. fasthttp is one path, but brings three more modules to the process that
faces the network, and by default reads a stranger's body before a handler can refuse it. A caller who minds 20 us has the stream.

So JSON's cost is unchanged. At the peak, in two runs each, coordinators took 78 and 88 us a signature over JSON (p99 69 and 307 ms),
and 44 and 48 over unary gRPC (p99 32 and 37 ms), against 21 on the stream. In the slower JSON run the load generator was itself 25 ms
late. A JSON call's two system calls alone take about 12 us.

## Why the SDK verifies one signature at a time

Verifying is about 40 us, and 70% of the SDK's CPU, so batching tempts. But a batch equation cannot see a small-order part in R.
With the cofactor cleared it always accepts such a signature; without, it accepts one of order 2 half the time. crypto/ed25519
never does. The coordinator can batch because it has proved every commitment to be in the prime-order subgroup. A client knows
only R, and proving the same by multiplying costs about as much as verifying. Making such a signature takes the secret key, but in a
lookup the coordinator names the key. `TestASignatureThatOnlyABatchWouldAcceptIsRefused` keeps one.

Exact checks in the vector lanes of `internal/curve` would be sound. We did not try them: programs that import the SDK are not
built with `GOEXPERIMENT=simd`, and the client's check would then share its code with the signer.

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

## A client that stalls

A program that was frozen for 2 s at 30,000 calls a second once seemed never to catch up, and we suspected its turns. With four cores to itself and 16 s of load, it failed only the 432 calls whose time ran out during the freeze, and its median was back at 19 ms six seconds after it woke. A profile of those seconds gave 52% to verifying signatures and 8% to growing goroutine stacks, at about 70 us a call. So the likely cause had been a lack of spare cores, and nothing was changed. Verifying in batches would nearly halve the cost, but the SDK would then no longer check with `crypto/ed25519` itself.
