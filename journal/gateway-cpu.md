# A gateway's cost for each message

**Stands.** The code is in `internal/node/apiserver/crowd`.

## The problem

On 4-core machines, with 70 SDK clients over TLS, a gateway cost 1.3 V a signature, where shared streams on one machine cost it 0.7. Most of the difference was for each message: system calls,
TLS records, and gRPC's hand-offs between goroutines. Two rules made more messages than were needed.

- A stream was told the coordinator's pace only after a batch of eight calls. A client of 430 calls a second that sends every 2 ms seldom has so many, so it sent a message for nearly every call.
- A client gave the pace up when its reports were uneven, and went back to 2 ms. A coordinator that is short of cores makes them uneven, so it got up to eight times the messages just then.

## Each change

The load is `peak.json` with `--api sdk` for 12 s, on loopback without TLS, which is kinder than the machines above. The changes were not measured on those.

| Change | Measured | Kept |
|---|---|---|
| A stream that sends 32 batches in 250 ms is paced too | Odd against even coordinators, on a busy machine with AVX-512: a third fewer reads, and about 6% less CPU. Context switches rose by a tenth. | Yes |
| Without a slot, a client leaves half a period between batches | Not by itself. Its one run fell on a saturated machine. | Yes |
| Both, three runs each in turns, on a quiet machine with AVX2 | Coordinators cost 68.3, 68.3 and 65.4 µs before, and 69.5, 58.8 and 62.5 after. As a share of the parties' cost in the same run, that is 0.395, 0.392 and 0.387 against 0.370, 0.364 and 0.361: **7% less**. | |

The price is about 3 ms at the 99th percentile: 44.5, 46.1 and 48.1 ms became 52.7, 47.6 and 49.1. The whole cluster's cost did not move beyond its noise.

We expected more. An unpaced stream was already read only three times in a period, so its system calls fell by much less than its messages. A paced one is read as it comes, which costs wakes.

## What is left

**The bars for the whole cluster are missed.** With AVX-512, on a machine with a third of its cores busy, shared streams cost 2.40 and 2.37 V at the peak against a bar of 1.7, and 27.8 V at 1,000 a second against 23.
At the peak the parties alone took 1.69 V, two fifths of it arithmetic. So no saving at the coordinators, which took 0.71, could reach the bar.

This is `perf` over all seven coordinators in the second of those runs. Nothing in it that could be removed is over 4%.

| Share of the coordinators' CPU | |
|---|---|
| Verifying signatures | 15% |
| Sealing, marking and sending datagrams | 13% |
| Sleeping and waking | 12% |
| The streams' steps, and gRPC's reader and writer | 15% |
| Receiving datagrams, and decoding them with their points | 14% |
| Choosing a lane and building a spend | 8% |
| Verifying the stored results of the 2% that are retries, one at a time | 4% |
| Within those rows: allocation; page faults | 6%; 2% |

These were considered and not built.

- **Fewer pings.** By the SDK's constants, standby connections bring each coordinator about 430 pings a second in this load, against 600 messages with calls. That is the largest saving left, but pings also tell a client where to fail over.
- **Sums that wait for the next spend.** For callers with tries they already do. For the others they leave no later than the answer, so that a coordinator's death does not lose a signature that was returned.
- **Less garbage between collections.** Page faults are 2%, and 10,000 connections need the room ([front-door.md](front-door.md#memory)).

## A crowd of clients

These runs are `sites/steady.json` with TLS and `--api sdk`, on a quiet 32-core machine with AVX2. With 1, 10 and 30 clients at each gateway, a signature cost the coordinators 55 to 58 µs (80 in one run), 71 to 74, and 105 to 107.
Counting system calls showed that each stream already makes one read and one write in a period, with acknowledgements riding on its calls. So only a longer period could save more.

| Change | Measured | Kept |
|---|---|---|
| From 16 busy streams, ask them for a batch every second period | With 30 clients: reads fell from about 1,950 a second to 1,100, and writes from 1,850 to 1,370. In the steady part of three runs each, 96.8, 97.1 and 92.0 µs became 114.5, 78.9 and 75.1. The host starved the first of those, which failed, as did two runs of the old code with 10 clients. | Yes |
| Hold answers back at the coordinator | Not built. Calls that come together are answered together, so it gains nothing more, and it would look like silence. | No |
| Take a stream's step on gRPC's reader, to save a hand-off | One gateway against another, both ways round: no difference | No |

The price is 10 ms at the median, and about 6 at the 99th percentile, and only at a gateway with such a crowd. Ten clients are left alone. A call that has moved does not wait, and heartbeats are as they were, so no failure is noticed later.

Our first measurement showed only 7%. The SDK then took any pause of 25 ms for a sign of failure, and pinged its standbys, which probably undid the rest. Writes fall less than reads, because a heartbeat falls into about a third of the longer pauses.
