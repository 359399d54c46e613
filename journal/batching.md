# Batching, and the price of waking up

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
