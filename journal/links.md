# Links that bear loss

**Stands in part.** Datagrams with parity are in `internal/host/datagram`. The [way back to TCP](tcp.md) and the [response to loss](two-kinds-of-loss.md) have been replaced.

The links of `1aa62fc` were TLS over TCP. With 1,500-byte packets, at 30,000 signatures a second across three sites, 0.1% loss left 21.7% of requests within 250 ms, and 1% left 4.1%. A busy link needs about 20 Mbit/s, and CUBIC gives about 6 at 70 ms and 0.1%. BBR stalled with no loss at all. A signature waits for the slowest of about 20 messages, so a link's p99 is not enough.

Unless a figure says otherwise, it is from one run on a 32-core VM that was busy with other work.

## Four designs

Each sent 14 KB every 12.5 ms for 30 s, encrypted, across 35 ms each way in 1,500-byte packets. The program is `internal/testing/linkrace` at commit `0b975a8`. Delays are one way, in ms, so 35 is perfect. CPU is both ends' for one message at 1% loss, and much of it is waking threads.

| Design | p99, no loss | 0.1% | 1% | p99.9 at 1% | Slowest in the first second, no loss | CPU, us | Bytes: no loss, 1% |
|---|---|---|---|---|---|---|---|
| One TCP connection, CUBIC | 37 | falls behind | falls behind | | 160 | 712, with no loss | 1.04 |
| The same, BBR | 61 | 179 | 212 | 318 | 150 | 750 | 1.05, 1.06 |
| 16 connections in turn, CUBIC | 36 | 106 | 306 | 506 | 47 | 802 | 1.05, 1.06 |
| The same, BBR | 55 | 118 | 810 | 1,247 | 75 | 1,207 | 1.06, 1.07 |
| kcp-go v5.7.6, 10+2 parity, no congestion window | 36 | 36 | 48 | 49 | 182 | 2,459 | 1.33, 1.35 |
| Ours | 37 | 36 | 36 | 38 | 36 | 783 | 1.08, 1.27 |

kcp-go was the library to beat, and its delay would have done. It takes three times the CPU. Its parity is fixed, and spans messages, so a loss waits for the next message. It bears loss only with its congestion window off, and it picks random nonces, which clones repeat. We would have had to write the window, the sealing, the address proof and the fallback anyway. Reed-Solomon itself is klauspost's.

## What was built

`internal/host/datagram` has no socket or clock, and a seeded path tests it.

- **One session for each TLS connection.** TLS still does the handshake, and a closed connection still ends a link at once. The first plan left bulk on TCP, but commitments alone need about twice what CUBIC carries at 1% loss. Giving each connection its own session needed no second stream and no priorities.
- **Order is kept.** The simulator reorders messages, so safety does not need it. But a lease, a spend and its result are cheapest in order, and with parity little waits behind a gap.
- **Parity is computed for each write,** so a message never waits for the next. There is enough that one write in 3,000 needs a resend at 70 ms, and that chance goes with the inverse square of the round trip: a machine room gets none. An unused link assumes some loss, so a failover starts with parity.
- **Acknowledgements ride on beats,** and may wait 55 ms. Only a gap or a filling window makes a packet of its own sooner.
- **Keys are offered inside TLS,** not exported from it, so a harness that ends TLS can read datagrams without taking part.
- **Sealing is GCM-SIV in its first form** (Gueron and Lindell, 2015), from the standard library's GCM. RFC 8452 needs POLYVAL, which the library lacks. Sealing and opening 1,452 bytes takes 1.8 us.
- **A listener has a connected socket for each peer,** all on one port. Many kernels cap a socket's buffer at 416 KiB, which all peers together would fill in about 10 ms.
- **A new connection waits for datagrams,** for 0.15 to 0.75 s. At first it used TCP meanwhile. When three frozen parties came back at 1% loss, up to 650 KB went onto cold connections, and the messages behind them waited up to a second.
- **A stall alone does not end datagrams.** The sender first asks over TLS, and falls back only if that is answered and datagrams still are not. Otherwise a paused peer would put a megabyte on a cold, lossy TCP connection. What was in flight is sent again over TLS by its group number, so nothing is lost or repeated.

## The window, and our wrong guesses

The rule is Veno's: a loss counts only if the sender has bytes waiting in a queue. Each wrong guess below is now a test.

| Guess | What happened | Now |
|---|---|---|
| A sender may keep 32 KB queued | Behind an 18 ms buffer, TCP got 7 to 9% | 4 KB, but only a sender that fills its window is judged by queues |
| Parity can stay on when a path is full | It took a fifth of the path, and fed the loss | It is off while the path sets the rate |
| Resend a group at once | After the window shrank, each resend overflowed a short buffer: 6% of the path was used | Resends are paced |
| Loss is packets sent less packets counted | Reordering read as loss, and kept a cut window at 17 KB | The receiver counts a packet as lost after 20 ms |
| Loss above 8% in two rounds is congestion | 5% random loss passed that by chance: p99 168 ms | It must pass by two standard deviations |
| That is enough for a quiet link too | One packet lost of two, twice, shut a window to 16 KB, in a run of the cluster | It also takes six packets a round |
| A small queue should slow growth to a packet a round | A busy peer's steady 5 ms held a window for many seconds | It grows by an eighth until its first cut, and then as CUBIC does |
| Any loss with a queue is congestion | On a machine with no idle core, starved processes made a queue. At 1% loss, windows fell from 1.6 MB to 40 KB and stayed there for 10 s | Only loss above what the path has while the window has room |
| A burst may be an eighth of the window | Making keys opened windows to 15 MB. With 416 KiB sockets half of each burst was lost, and 60,000 keys took 39 s | Bursts are 256 KB at most, the rate follows the peer's socket, and a loaded reader runs no step: 16 to 17 s |
| The least round trip of 20 s is the empty path | After a change of route, 1% loss read as congestion, and the link fell behind | A queue that holds still while the window has room is the route |

`BenchmarkBesideTCP` floods 20 Mbit/s and 70 ms with a link and the kernel's TCP. Shares of the path:

| Buffer | Link, CUBIC | Link, BBR |
|---|---|---|
| 18 ms | 73%, 17% | 20%, 74% |
| 70 ms | 76%, 19% | 21%, 74% |
| 280 ms | 54%, 41% | 83%, 11% |

Earlier versions of the window left TCP more: 18 to 54% under CUBIC, and at least 15% under BBR. Neither starves, but the shares are not equal.

Beside BBR, which ignores loss, the link first got 9 to 11% with the two shorter buffers. Signing now gives up its last 5 Mbit/s only to heavy loss. Against a model of CUBIC behind a buffer of ten packets, TCP gets 11%: such a buffer shows almost no queue, so its loss looks like the loss that we must ignore.

## In the cluster

At 30,000 a second in three sites, on a quiet 32-core machine, for 20 s with sessions sharing streams. The figure is the worst 10 s window's share within 250 ms, with TCP at `86a1ece` and datagrams at `1097372`.

| Loss | TCP: CUBIC, BBR | Datagrams: CUBIC, BBR | Packet bytes a signature |
|---|---|---|---|
| None | 100% | 100% | 3,006; 2,950 on TCP |
| 0.1% | 77.4%, 97.3% | 99.88%, 100% | 3,107 |
| 1% | 12.6%, 64.4% | 100%, 99.97% | 3,251 |

Datagrams cost 3.5 to 3.9 V there, and TCP 3.3 to 3.6: a TUN device takes them one packet at a time. With loopback's large packets the two cost the same, 245 to 253 us a signature against 245 to 249.

Killing three parties at 1% loss left 99.42% and 99.58% in the worst window on the busy machine, and 99.84% on separate machines.

The worse runs were all on the busy machine. With three parties frozen and then three killed, at 1% loss under BBR, the worst windows of three runs were 88.1%, 40.6% and 98.9%. The first had a disk stall of a second and the cold start described above, and the second the shrinking window. The last, after both fixes, had no cut, and its one miss was the window with a sync of 183 ms. With three whole machines losing power, twice, the two windows with a loss had 98.8% and 98.1%; the cause was not traced. At round trips of 80 to 200 ms, one run's first window was 98.1%; the quiet machine gave 99.66%, against 99.52% on TCP.

Making 60,000 keys across three sites took 8 s, against 14 on TCP with BBR. It took 16 to 17 where a socket may hold only 416 KiB.

## Threads and system calls

`threads.go` narrows `GOMAXPROCS` without narrowing the jobs, so jobs can take the thread that reads the network. Commit `c75b63b` has the alternatives. Two runs each of the peak, on 16 cores with AVX2, beside another run:

| | CPU a signature, us | p99, ms |
|---|---|---|
| As it was | 245, 253 | 48, 67 |
| Jobs narrowed too | 247, 255 | 47, 83 |
| Never narrowed | 261, 272 | 48, 168 |

So that lead was wrong, at least for a steady load, and narrowing stays as it was.

On 4-core machines, signers shed load while 70% busy, with their steps holding the mutex for over half of the time. Timer slack is a likely part of it. When a goroutine wakes another and goes on computing, an idle thread naps for 3 us before it takes the one that was woken, and the slack stretches that nap. The quickest tenth of such hand-offs took 85 us with Linux's default, 334 with 300 us of slack, and 743 with a party's 1 ms. Every job, and every waiter for the mutex, is woken that way. A process that uses over 1.25 cores now gives up its slack. Its effect on throughput was not measured alone.

A trace from those machines then showed workers blocked on the mutex for 43% of their time. Since `85c1ea9`, whoever has the turn runs the steps that others leave behind.

`rawconn` stays. When a process has slept since its last exchange, `BenchmarkEcho` costs 99 to 104 us of CPU with it, and 199 to 252 without. On loopback `BenchmarkLink` costs the same as it did over TCP, 11 us for a small message, except with 16 messages of 8,000 bytes in flight: 33 to 37 us against 21 to 24.

## As built

- **Urgent messages wait behind nothing large.** Requests and receipts, results, and bulk data such as commitments each have a connection of their own. Results of under 4 KB travel with the requests.
- **Random loss seldom costs time.** A link adds spare packets, called parity, from which lost ones are rebuilt. A quiet link also goes by the loss on the node's other links. When the loss leaps, it adds more within a round trip, also for what is on its way. It adds none for loss that comes in runs or behind a standing queue, which parity would keep full. A burst of loss costs a round trip.
- **An idle link needs no warm-up.** It may send 130 Mbit/s at once, and raises its rate from there.
- **A full path is shared.** A link slows down when it sees a long queue, or heavy loss that comes in runs, behind a queue or while it fills its window. If slowing down does not end the loss, the link did not cause it, and goes back to at most 130 Mbit/s. When an ordinary TCP flow shared a capped path with a link, the flow kept 11 to 74% of the path, depending on its algorithm and the path's buffer.
