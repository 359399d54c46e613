# What a call costs at the door

**Stands.** The code is in `internal/node/apiserver`.

## The problem

With a connection for each session, the public API took 40% of a coordinator, or about 0.6 V. On a shared stream it takes under 0.1 V. The bar for the whole cluster was 0.7 of 40d7f10b's CPU.

## Counting

`go test ./internal/node/apiserver -run '^$' -bench API -benchtime 1x` sends one coordinator's part of the peak, 4,285 calls a second, to a signer that costs nothing. The figures here are from a Xeon on which V was about 110 µs.

| For a call of 256 bytes, before | Reads | Writes | Frames | Sleeps | Hand-offs between goroutines | Allocations | Passes over the message |
|---|---|---|---|---|---|---|---|
| One shared stream | 0.08 | 0.01 | under 0.1 | 0.08 | 0.1 | 5 | 6 |
| Batches of 100, by gRPC; by JSON | 0.07; 0.03 | 0.02 | under 0.1 | 0.08 | 0.2 | 12 | 4 |
| Ten SDK clients | 0.34 | 0.14 | 0.4 | 0.13 | 1.3 | 11 | 5 |
| 1,428 streams | 1 | 1 | 2 | 0.14 | 5.0 | 22 | 5 |
| 1,428 gRPC sessions | 1 | 1 | 5 | 0.12 | 9.1 | 94 | 5 |
| 1,428 JSON sessions; with Go's client (`json-h2`) | 1.15 | 1 | | 0.15 | 0.3 | 44; 46 | 7 |
| **The least, for a connection of its own** | 1 | 1 | 2 | 0.03 | 0 | 3 | 3 |

Frames and passes were counted by reading, and leave out the kernel's copy and searches for one byte. The three passes that must stay are one copy or decoding, the message's own hash, and the credential's.
By `perf`, the two system calls and epoll are 11% of a coordinator, and checks, hashes and coding 7%. So **the door's floor is a little under half of its cost**, and reaching it would save the cluster a tenth.

| µs for a request, before, one run each on busy cores | 32 B | 1 KiB | 64 KiB, at 300 a second | Derived key | Label | The same 256 B by key |
|---|---|---|---|---|---|---|
| Shared stream | 7 | 12 | 365 | 10 | | 9 |
| SDK | 22 | 26 | 425 | | | 23 |
| Streams | 53 | 58 | 516 | 58 | | 55 |
| gRPC | 92 | 93 | 588 | **151** | | 101 |
| JSON | 61 | 67 | **806** | **112** | | 65 |
| `json-h2` | 56 | 71 | **771** | **102** | | 62 |
| With a token, on pooled connections: gRPC | 51 | 58 | 372 | **106** | 54 | 53 |
| JSON | 36 | 47 | **722** | **89** | 42 | 40 |
| Batches by gRPC | 10 | 14 | 287 | **61** | 13 | 12 |
| Batches by JSON | 15 | 24 | **676** | **70** | 17 | 17 |

All of these use one hot key, which cannot matter here, since the door keeps nothing for a key. The label is one that it knows. The gaps were derived keys, long messages in JSON, and JSON with a client key.

## Each change

Old and new ran side by side on eight cores set apart. Figures are medians of three.

| Change | µs | Counts |
|---|---|---|
| A body is bound where it was read, and a string without escapes is not copied | JSON with a token: 37.7 to 35.3. At 64 KiB, with the next change: 801 to 634 | Two passes fewer |
| A head is remembered apart from its credential | JSON with a client key, with the change above: **56.5 to 45.4** | 44 allocations to 29 |
| The crew waits until a burst's gRPC readers have run | Streams: 53.3 to 51.4. gRPC: 91.5 to 88.7 | 5.0 hand-offs to 3.2; 9.1 to 7.3 |
| A message is hashed for its credential where it lies | A shared stream at 64 KiB: 335 to 339, which is nothing | One pass fewer |
| Indented JSON is not rewritten in search of line breaks | Not timed | One pass fewer |
| The coordinator passes up the derived key under which it verified | One run each. JSON: **103 to 53**. gRPC: 145 to 91. Batches: 66 to 16, and 70 to 21 | One multiplication fewer |

The cache of heads had been built for tokens. A client key makes a new credential for each call, so it never hit, and each miss also copied and stored its head. `FuzzHeads` holds every hit to net/http's reading of the same bytes.

We had believed that a burst of streams reached the coordinator in one step. It did not. Go runs a goroutine that has just been woken next, so each reader started the crew, and that the coordinator, for one call.
We expected more than 4% from ending that. But a hand-off between warm goroutines is cheap. What costs is each connection's cold state.

## What is left

**The door alone does not come near the bar.** These are runs of 7 s in turns on eight cores, with disks in memory, and two coordinators that each had a seventh of the peak.
They precede most other work on that bar. The SDK's load was not run, since the benchmark shows no change for it. An earlier series is left out, because other work took its cores.

| | Cluster, V | Coordinators, µs | p99, ms |
|---|---|---|---|
| Streams: 40d7f10b | 3.94; 3.77; 3.84 | 158; 153; 150 | 40; 81; 46 |
| Without these changes | 3.85; 3.67; 3.72 | 154; 149; 153 | 41; 42; 41 |
| With them | 3.64; 3.61; 3.68 | 147; 143; 149 | 65; 39; 69 |
| JSON: 40d7f10b | 3.88; 3.77; 3.89 | 160; 149; 154 | 86; 48; 51 |
| Without these changes | 3.68; 3.66; 3.7 | 152; 142; 147 | 55; 47; 45 |
| With them | 3.56; 3.61; 3.58 | 136; 133; 134 | 43; 45; 39 |

| Not built | Why |
|---|---|
| Carrying a stream's DATA frames past grpc-go | Its reader, writer and their cold state are most of what lies above the floor, about 0.2 V. But this is flow control of our own on the public port, which [we turned down](front-door.md#no-goroutine-for-a-connection). |
| Prefetching a burst's connections | Half of their state is gRPC's, and out of reach. We put the rest at 1% of the cluster. |
| Two looks in a period, not three | It would save one sleep in nine, and hold a quiet SDK's `taken` for up to 13 ms. |
| One hash for both the message and the credential | It would save a fifth at 64 KiB, but every client's proofs would change. |

## The Go SDK

Through `Client.Sign`, at 8,460 calls a second, a program spends 0.56 V on a call. Scheduling and collecting its own goroutines take over a quarter of that, verifying a fifth, starting the call a seventh, and
tags, proofs and gRPC a fifth. Nothing that could go is over 3%, so we changed nothing. A lone caller spends 7 V, and cannot verify in batches.

We deleted its code for coordinators without tries or approvals, which all since 0.4.0 have.
