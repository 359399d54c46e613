# Batching, and the price of waking up

**Stands.** The code is in `internal/coordinator/flight` and `internal/party/spend`.

## The problem

With vector arithmetic a signature's cryptography took 1.3 V, yet the cluster spent 4.4 to 4.9 V on one at 30,000 a second. Profiles from inside the process showed little but `futex` and `Syscall6`. `perf` showed the cause: 2.8 context switches for each signature, at about 25 us each on these virtual machines. An idle cluster took half a core just for heartbeats.

We had budgeted 15 us for a message. The wrong guess was to count messages. What costs is waking a thread on a core that has gone to sleep, and a message that finds its receiver awake is nearly free.

Seven coordinators at 4,300 requests a second each make batches of about 43. One batch woke 72 threads in the parties and 50 in its coordinator.

## What was tried

CPU is for parties and coordinators together, per signature. Rows were measured in pairs on one machine, and machines differ between rows.

| Change | Before | After | Kept |
|---|---|---|---|
| Heartbeats ride on other messages; idle links towards parties get four a second | 2,800 lone beats a second | about 500 under load, by count | yes |
| Timer slack of 1 ms on the runtime's monitor thread alone | 186 us | 156 us | no: it needs a privilege |
| Timer slack of 300 us on all threads | 186 us | 164 us | yes |
| All coordinators send on the same wall-clock beat, to the same lane (with the slack) | 328 to 383 us, 80,000 switches a second | 284 to 291 us, 45,000 | yes |
| Batches 12.5 ms apart, claims gathered by a 1 ms timer, results sent with a batch | p99 26 to 30 ms | p99 33 to 34 ms | no |
| Batches 10 ms apart, claims written when the first curve job ends, results sent between batches | | p99 23 ms on a faster machine | yes |
| A lightly loaded coordinator runs on one thread, and API sockets bypass the monitor | 64 us in coordinators | 38 us | yes |
| Parties' threads fitted to their load | 157 us in parties | 144 to 153 us | yes |

Sending in step is the one that changes the design. A party gets all seven batches within a millisecond, journals them with one fsync, and sends each peer its seven receipts in one write. No safety rule depends on the clocks agreeing; if they do not, the gain is lost and nothing else.

It has two prices. Work comes in bursts, so it queues more and shares hardware threads more. And four parties do everything while three idle, which at 100,000 a second left each of the four at its limit. Above 8,000 requests a second a coordinator therefore favours four parties of its own.

## Not built

- **Holding back a batch's last few requests to fill the vector.** It would save 8% of the group commitments, and add a whole period to 8% of requests, which is the p99.
- **One curve job for all batches that arrive together.** It saves six wake-ups and adds 3 ms.
- **Sending 2^128·E with each commitment, to halve the doublings.** A signer could not check it, so it would be a new scheme (rule 17).

## What is left

At 30,000 a second on Intel with AVX-512, of about 185 us: group commitments 55, making nonces 19, batch verification and sums 14, other hashing and scalar work in the scheme 12, vetting and storing requests 30, journal 8, and 45 in sockets, scheduling and the API. The arithmetic runs a third slower than in its benchmark, because it runs in 0.7 ms bursts on cold cores.

The 2 V goal and the 25 ms bar pull against each other. At 100,000 a second, where batches are three times as large, the same code costs 2.4 to 2.7 V.

## A stall that was not about batching

The example fault workload failed on a quiet machine: for most of a second after a party restarted, almost nothing was signed. A jump from idle to 100,000 a second lost its first five seconds in the same way.

We blamed, in turn, the window, the thread count, the garbage collector, the growth of leases and the refill of new lanes. Restocking with one core while clients are served cut the refusals from 7,500 to 280, and the stall remained. `perf` on that one second showed a quarter of the machine in page faults, most of it spinning on a page-table lock under `do_wp_page`.

The decoder allocated a slice of commitments and filled it. Go's nil check reads each element first. On memory fresh from the kernel, the read maps the shared zero page, and the write that follows must replace it and interrupt every core that runs the process. A restart decodes 640 MB that way.

One `clear` after the `make` touches each page with a write. The p99 of a 12 s run with one restart fell from 483 ms to 45 ms, and 100,000 a second passed from a standing start.

# Second round: from 3.4 V towards 2

On a Zen 5 machine the cluster spent 148 us on a signature, with V at 43. The arithmetic's benchmark accounted for only 36. We had assumed that what remained was mostly waking up. A profile of all fourteen processes together, with the kernel, said otherwise.

Microseconds a signature at 30,000 a second, from `perf` over 5 s. Each column is one run on 12 cores of a busy machine, so a row is good to about a tenth.

| | `bb60105` | Gathered, hashed in lanes, new field | At `6426e80` |
|---|---|---|---|
| Parties: group commitments | 34.3 | 16.5 | 16.7 |
| Making nonces | 10.5 | 5.0 | 5.4 |
| Vetting a batch | 10.3 | 6.8 | 5.9 |
| Receipts and shares | 6.9 | 4.7 | 3.9 |
| Journal | 6.9 | 3.1 | 2.5 |
| Taking and storing results | 14.7 | 9.4 | 9.0 |
| Links: encoding, TLS, TCP | 11.9 | 10.3 | 8.3 |
| Scheduler, collector, the rest | 9.3 | 8.5 | 6.9 |
| Coordinators: sums and verification | 8.9 | 5.8 | 5.3 |
| Public API | 6.8 | 7.0 | 3.9 |
| Links | 6.0 | 5.9 | 5.0 |
| The rest | 9.7 | 7.1 | 5.4 |
| **All** | **136** | **90** | **78** |

The faster field is in curve-backend.md, and the API's pacing in public-api.md.

## One job for all coordinators' batches

The first round rejected this by estimate: "saves six wake-ups and adds 3 ms". The estimate left out that a batch of 43 fills five vectors and sends three requests to a narrower field, and pays for its own inversions. It also left out that claims were reaching the disk in two or three groups for each beat.

A party now waits until every coordinator that sent in the last 25 ms has sent again, or for 1.5 ms. With the arithmetic unchanged, group commitments fell from 34.3 to 27.1 us and `fdatasync` from 3.8 to 1.9. Two runs in turn gave 135 and 125 us, with a p99 of 22.0 and 20.7 ms. So the 3 ms never appeared: the curve job now runs beside the one sync, where it used to run before the second.

A job is cut at 2.5 ms, by the pace of recent jobs, so slower arithmetic spreads over the cores as before. A bad batch fails its job, so the job's batches are then prepared one by one.

We considered merging without a timer, by letting batches queue behind the running job. It was not built: it gives two or three jobs and syncs for each beat.

## Cache misses

Between beats a party sleeps, wakes on another core and finds nothing in its cache. Finding a key cost 3.8 us a signature and finding a name 2.4, nearly all of it in single loads. Go has no prefetch instruction, but a loop of loads that do not depend on one another misses in parallel. Touching a batch's slots first brought keys to about 1.2 us.

## What else was tried

| Change | Measured | Kept |
|---|---|---|
| SHA-256 of messages, statements and names in sixteen lanes | About 2 us less | yes |
| A party collects at twice its live heap, not five times | 0.3 us more, and 470 MiB for 1,090 | yes |
| The same for coordinators | No page faults while the heap first grows, which had cost 1 to 5 us | no: the JSON API makes far more garbage |
| Two threads for a party, not four, and 1 ms of timer slack | Scheduler 6.4 to 3.5 us; p99 about 1.5 ms worse | three threads |
| Dropping synced logs from the page cache, so that pages are reused warm | The call cost what it saved | no |
| Asking for huge pages for the heap | A tenth off everything but arithmetic, about 4 us | no: see below |
| Batches 12.5 ms apart | About 3 us less, p99 2 ms more | yes |
| Batches 25 ms apart | 84 us for 92 at 10 ms; p99 41 ms | no: the bar is 25 ms |

Huge pages were the largest gain left. But where a program asks for them, the kernel by default compacts memory inside the page fault. A heap grows at a failover, on a machine whose memory is full of log pages, so the stall would come at the worst moment. We did not measure that stall. A host with `transparent_hugepage=always` gets the pages without it.

## A wrong turn in measuring

We first compared these settings by whole runs, three each on a quiet machine. The same setting varied by 7%, more than any effect, and the quarter of an hour told us nothing. Sorting one profile's samples by cause, with the unchanged arithmetic as the yardstick, settled each in 30 s.

## Why not 2 V

Rule 17 has four signers each compute the group commitment, and rule 14 has seven parties each store the result. With nonces and verification those come to 36 us, or 1 V, before a byte is sent. No other row is over 0.25 V.

At `0270032`, on a quiet machine, the peak cost 90 us (2.42 V) and 100,000 a second cost 74 (1.81 V). The table's 78 came from 12 busy cores. Our guess at the difference is that idle cores sleep more deeply and wake colder; we did not test it. For the record, `228ceb4` had cost 187 us (3.67 V) on Intel, and had failed to hold 100,000 a second for a minute.

## As built

**Batches.** An idle coordinator sends a request at once. Under load it gathers requests for up to 16 ms, unless its callers wait for each answer before their next call. All coordinators send at the same moments of the clock, so a party can write and compute their batches together. It waits a moment for those that are due.

**Lanes.** A batch goes to the lane that should finish soonest. Once even that lane has a queue, batches are shared over all parties by their speed. A coordinator also holds commitments for the lanes that it is not using, so that it can move to one without asking first.
