# The SDK's calls, with tries

**Stands in part.** The code is in `internal/caller`. Offers and hand-overs [have gone](votes-callers.md).

## Problem

On seven machines, one that was 150 ms slow made 14% of all calls late, because the SDK judged each coordinator by its own habit. Each
triple failure left 120 to 390 calls in doubt. Both came from one root: a second try cost a takeover, so the SDK waited as long as it could.
A call also cost its caller 1.5 V, where V is one `ed25519.Verify`.

Rules 11 and 12 make a move cheap. The call path was rewritten on them (9f482e3, "Rewrite the SDK's call path as a state machine with
tries"). `internal/caller` has no clock, socket or goroutine, so the simulator drives it against real coordinators and parties.

## When a call moves

| Option | Outcome |
|---|---|
| Move each call at the last moment at which another coordinator could be in time | Not built. When parties die, every live coordinator hedges at about that moment. A move would discard the hedge for a coordinator that knows no more. |
| **Move when the connection falls silent, or the coordinator itself reports that it is too slow** | Kept. Silence is judged for each connection, so a lost packet moves only the calls behind it. `Failover` went from 100 to 70 ms, so that a move to a site 20 ms away still fits the promise. |

One function gives each coordinator a grade and a cost, and all else reads those. Any setback starts a ramp, which doubles after a
relapse. The ramp replaces the separate rules for a coordinator that comes back and one that is suspected.

## Holding back

| Option | Tries for each call |
|---|---|
| Turns alone, as before, with a separate limit on moves (9f482e3) | On seven 4-core machines with 98 clients, a triple failure at 30,000/s fell to about 7,000/s. Refused calls were sent six times each. In the package's model, with three quarters refused, 4.7. |
| **One budget for retries and moves** (86ede62, "Pay for retries and moves from one budget, and pace hand-overs") | Under 1.25 in that model, over ten seeds. |

Turns bound one large caller, but a hundred small ones never fill theirs. A budget had been rejected because an outage's backlog must
drain. A retry that succeeds now earns half a try more than it cost, so the rate grows only while the cluster answers. Hand-overs were
a second of traffic at once, at the worst moment. They now take four seconds, newest first.

## Runs

One run each at 86ede62, with `--api sdk` at 30,000/s, on an otherwise idle 32-core machine. Figures are the percent within 250 ms in the worst fixed 10 s window.

| Fault | First tries | Retries |
|---|---|---|
| Three machines are killed | 99.72 | 99.73 |
| They return | 99.62 | 99.09 |
| Three machines freeze | 99.78 | 99.70 |
| One machine is 150 ms slow | 99.70 | 99.54 |
| One machine loses 15% of its packets | 99.84 | 99.88 |
| UDP is shut on three machines | **79.70**, and 96.87 in the next | **81.34** |

No request ended without a signature. The last row misses. For two seconds the coordinators that kept UDP refused too, and the harness
itself sent 68 ms late, so the SDK had nowhere to go. At a tenth of the load, on a busy machine, the same fault cost 3.2% of two seconds. That run
then collapsed after UDP had returned, while the harness was being held up, and the cause was not found.

## The caller's CPU

`oncesig-harness roofline workloads/peak.json --connections 1 --plain PATH`, one run each on an idle machine, with V at 80 us:

| | Plain build | With SIMD |
|---|---|---|
| Before (564c56a) | 1.61 V | 1.62 V |
| After (86ede62) | 0.70 V | 0.55 V |

That meets the bar of 0.7 with no room, and misses the goal of 0.35. In a profile of a plain build, verifying is about 40%. Most of the rest is
the scheduler and the collector, for the goroutine that each waiting call has.

| Change | Gain by itself | Measured how |
|---|---|---|
| A batch check, from the coordinator's hints | Verifying falls from 85 us to 39 in batches of 4, 29 in 16 and 26 in 256 | `BenchmarkVerify`, plain build, distinct keys |
| No context, channels or turn for each call | Allocations fall from 24 to 13. Its time was not measured apart. | |
| No timer, and no wait on the channel that `Close` closes | 15 to 17% | Four builds at once on a busy machine, twice |
| Buffers that fit a batch, where gRPC clears a megabyte | 2 to 7% | The same |
| A batch check's memory used again | About 200 bytes a call. No gain in time showed: four of five runs were level or worse. | The same, and in turns |
| Following the coordinator's pace, against a fixed 2 ms | 14 to 41% of a coordinator's CPU and 6 to 21% of the caller's, so it stays | Two coordinators at once at 4,300/s, four runs with roles swapped |

The usual batch check accepts signatures that `crypto/ed25519` refuses. The hints prove R and the key to be in the prime-order subgroup, and
whatever the batch does not accept goes to `crypto/ed25519`. Checking each signature in a vector lane needs no hints, but gains little in a plain
build, so it was not kept. Pippenger's method would save about a tenth of the batch check by count of multiplications, and was not built.

`curve.Plain`, our own scalar arithmetic, was removed (3bb707b, "Use one scalar type"). Five runs of `BenchmarkSignature` each way on a busy machine
gave 0.72 to 0.96 V without it and 0.66 to 0.95 with it, so any cost is below that noise.

## Wrong guesses

- That a limit on moves of a quarter of the calls was a quarter. A factor of two for bursts made it 56%, which the model's overload test found.
- That random storms would catch an SDK which acknowledges an abandoned try. They missed it, and a scripted delay does.
- That a unary call could fix its order of coordinators for a round. One may connect meanwhile.

## As built

### Why a call can move safely

Each sending of a call is a **try**. The tries of one call are numbered, and share a random call ID that exists only in your process's memory. When the SDK sends a new try, it abandons the earlier ones, and ignores their answers if they come. So the parties can sign a later try at once, even if the coordinator of an earlier one has died.

When the latest try's signature has been verified, the SDK **takes** it and tells the coordinator, which then has the parties store it. `Sign` returns once two parties have it on disk. So a call makes two round trips to its coordinator, and a near coordinator matters.

The SDK keeps the signature until four parties have it. If the coordinator or the connection fails first, or either confirmation is overdue, the SDK hands the signature to another coordinator. If your deadline comes before two parties have it, you get `ErrRetry`, and the next call with that ID gets the same signature. The SDK goes on handing it over for ten minutes, and holds up to 64 MiB of such requests. A repeat on the same `Client` hands it over at once, and asks for no new one.

`Close` waits for the last confirmations, for a second at most. A program that exits without them loses no signature that `Sign` returned.

### The life of a call

```mermaid
stateDiagram-v2
    [*] --> queued
    queued --> sent: its turn comes
    sent --> sent: it moves to another coordinator
    sent --> checking: a signature comes
    sent --> paused: refused with retry, or the connection ends
    checking --> kept: valid, so it is taken
    checking --> paused: invalid
    paused --> sent: a better coordinator is untried
    paused --> queued: the pause is over
    kept --> queued: no confirmation comes, so it is handed over
    kept --> kept: two parties have it, so Sign returns
    kept --> [*]: four parties have it
    sent --> [*]: a final refusal
```

### Where new calls go

New calls go to the first coordinator in your list while it keeps up. They go to the quickest of the others when it is down, cannot sign, falls behind with its answers, or lets more than a few calls take over 250 ms. They also leave when it is close to that limit and another would be much quicker. If all are slow, they stay. They also stay through the late answers that follow the failure of parties, since no other coordinator would do better.

A coordinator that was left gets its calls back gradually. After a single hiccup, they return over about as long as the hiccup lasted. If the trouble keeps coming back, they return more slowly each time, over up to eight seconds.

A quiet client stays connected to two coordinators, and a busy one to four, so that it can lose three at once. Under heavy load it opens up to 32 connections to a distant one, because one TCP connection cannot carry so much. At the first sign of a failure, a busy client pings its standbys, and prefers those that answer.

### When a call moves, in detail

| The coordinator | The call moves |
|---|---|
| closes the connection, refuses with `retry`, says that it cannot sign, or returns an invalid signature | at once |
| says `outcome_unknown`, while another hands out the ID's stamp and so may reach parties that this one cannot | at once, to that other one, but only once |
| reports that it needs over 250 ms, while another would be in time | at once |
| sends nothing | after `Failover` and a round trip |
| signs nothing | after 300 ms, or twice its usual time if that is longer |
| signs other requests but not this one | after 1.2 s |

A coordinator with hundreds of waiting callers may ask the SDK to be more patient. That adds up to 750 ms to the waits for a coordinator that sends nothing or signs nothing. The limit of 1.2 s stays.

### When you ask for too much

The SDK does not add much to an overload. While most tries fail, it repeats or moves only about one call in ten, and new calls go first. While most answers are held up on their way, as when your own link has a queue, hand-overs count among those. A call that has failed twice also pauses for up to half a second before each further try. A `Client` has at most 8,192 first tries under way, and calls that were refused return a few at a time, oldest first. So you will see longer waits, and then `ErrRetry`.
