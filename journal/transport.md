# Links and the real host

**Stands in part.** The frames and handshakes are in `internal/host/transport`. Messages now travel in [datagrams](links.md), and the padding is gone.

A batch of about 40 signatures costs about 30 messages. With a goal of 100 us of CPU for each signature, the budget was 10 us a message, for both ends together. Links also have to fail and heal quickly, at round trips of up to 70 ms.

All figures are from a 32-core Xeon VM that was busy with other work. Ranges are over three runs.

## Framing: our own, or a gRPC stream

`BenchmarkLink` and `BenchmarkGRPCStream` in internal/process bounce the same encoded messages over the same TLS on loopback, on four cores. The figure is CPU for both ends, in microseconds a message. The middle column is our framing with every flush handed to a goroutine (`round == 0` in `conn.flush`).

| Bytes | In flight | Step's own goroutine writes | Another goroutine writes | gRPC stream |
|---|---|---|---|---|
| 200 | 1 | 5.0-5.2 | 13-15 | 31-34 |
| 200 | 16 | 0.8-0.9 | 2.0-2.4 | 4.7-4.8 |
| 8,000 | 1 | 17-20 | 34-40 | 54-66 |
| 8,000 | 16 | 22-24 | 27-31 | 44-46 |
| Allocations | | 4-5 | 4-6 | 14-17 |

An earlier run gave gRPC 13 us for the first row and 106 for the third, against our 6 and 22, so its figures move a lot with what else the machine does. Our codec also costs it one copy that a buffer-aware codec would save.

The middle column says where the gain is: not in the framing, but in not waking a goroutine. So a step's goroutine encrypts and writes its own messages after it lets go of the mutex. TLS writes into a buffer, and the buffer goes to the kernel in one call that cannot block. Only a full socket or a burst of over 256 KiB starts a goroutine. A reader likewise hands over everything that one read brought in one step.

One end of this ping-pong is idle whenever the other works, and both share a process, so a real link also pays for waking a thread. The budget holds for receipts and beats. It does not hold for a message of 8,000 bytes, but a batch has only a few of those.

## A thread to spare

The first version let signing jobs fill every one of Go's processors. Go then polls the network only from its monitor thread, and a worker that takes its next job itself never yields. `BenchmarkBusyRoundTrip` sleeps 1 ms and then makes a round trip while 3 ms jobs fill two cores:

| `GOMAXPROCS` | Sleep and round trip |
|---|---|
| cores | 24-41 ms |
| cores + 1 | 1.5-1.7 ms |

The first fix tried gave Go a processor for every job that could run at once, 1.75 times the cores plus one, and let the kernel share them out. On four 2-core parties at 8,000 signatures a second, p99 was 22 and 23 ms against 75 and 25. Nearer saturation it did worse in three runs of four, but the machine was too busy then for that to mean much. It was never pushed. What stayed (1f89de9) bounds all computing jobs together, keeps one core for refill, and adds one processor.

## Background work on a shared machine

Within a process, background refill yields to signing. Between the seven processes of `oncesig dev` it does not: while they fill their pools on two shared cores, 500 signatures a second had a median of 269 and 393 ms.

Running background jobs on threads of their own at nice 10 looked like the answer, and was far worse. In two runs, 68 and 198 of 2,500 requests were signed, against 1,776 and 2,500 without it. The likely cause, not confirmed by a trace, is that the garbage collector stops the world and then waits for a thread that the kernel will not run. It was never pushed. Untried: pausing between background jobs in proportion to the time that they wait for a core.

The same contention shows in a drained restart of all seven at 30,000 a second, with 60,000 keys and pools of five million. Each restart has the seven remake about five million nonces. With 1 to 3 cores taken by other work, and disks in RAM, none of 1,080,000 requests was refused, and p99 was 119 ms. With 5 to 13 cores taken, on the real disk, 9% and 12% were shed as overload, in bursts after each restart. A probe's `fsync` stayed within 20 ms, so the disk is unlikely to be the cause. The reserves survived every time.

## Slow start

This padding is gone. Real machines showed that the window did decay between beats, and [datagrams](links.md) replaced it.

The guess was that an idle link would lose its congestion window, and the first draft of the manual told operators to set `tcp_slow_start_after_idle=0`. Measured through a TUN device that delays packets by 35 ms each way, with an MTU of 1,500, that was wrong: with a beat every 250 ms the setting changed nothing, even after 20 s. The slow link is the one that has *never* been used, which is exactly the link to a far party at a failover.

| Time to send 500 KB and hear back | CUBIC | BBR |
|---|---|---|
| Link up for 3 s, beats only (before f38bfa2) | 429 ms | 402 ms |
| The same, with `tcp_slow_start_after_idle=0` | 431 ms | |
| Used before, then 20 s of beats | 74 ms | 109 ms |
| Link up for 3 s, with padding | 74 ms | 104 ms |

A route with `initcwnd 200` took 200 KB from about 300 ms to 215, and needs root on every node.

So each end pads its urgent connection with keep-alives, four times a second, until the window reaches 1 MiB from a coordinator or 128 KiB from a party. Padding by a fixed schedule would hold up receipts for seconds on a lossy link, whose window never grows. Each dose is therefore sized from `TCP_INFO` to fit the window, and padding stops at the first loss. The price is pacing: during those seconds the worst small round trip was 72 to 121 ms, against 72.

Not covered: the first two seconds of a link, and a window that shrank through loss.

## Noticing and healing

Silence is counted in ticks of 250 ms while the reader waits in the kernel. A clock would make a process that was paused, or stuck in a long step, drop every link when it resumed.

Linux resends a lost SYN after 1 s and then 3 s, which alone would use up the 3 s allowed for recovery. A short dial timeout would instead rule out long paths. The dialer starts a new attempt every 200 ms and keeps the earlier ones.

On the same 70 ms path, with every packet dropped for 2.1 to 7.4 s in five trials, both ends gave the link up 1.2 to 1.3 s into the outage. It was up again 0.27 to 0.46 s after the path healed, of which 0.21 is the three round trips of TCP, TLS and the hello. A link also comes up at a round trip of 680 ms.

## Smaller choices

- **Two parties that dial each other keep all four connections.** Choosing one pair needs a tie-break that both agree on, and fails when only one side can dial, as a clone usually can. Each side sends on its oldest connection of a class, and the spare costs two keep-alives a second.
- **A failed connection is closed with a reset**, so the kernel cannot deliver its old messages after newer ones have taken another.
- **The hello is signed over a secret of the TLS session.** The transport key alone then cannot claim an incarnation, and a hello cannot be replayed.
- **A peer's cell need not be in the manifest.** The first version demanded it. That cuts a retiring cell off from its coordinators while clients still hold its stamps.
- **The data directory's lock is `flock` on the directory itself.** A lock file would be copied with a snapshot, and a wipe would delete it from under its holder.

## Handshakes on a starved machine

`TestRunThroughEveryFaultInPackets` failed on a saturated machine, and we first blamed its timing. With 20 busy loops on its two cores, the logs showed 692 links coming up and 636 going down at once. A cluster
of 14 nodes makes 231 connections. Each handshake took just over its limit of 1.5 s, was given up, and began again, so the load never fell. No key could be made in 100 s.

| Change | Why |
|---|---|
| A dialer doubles its limit after each handshake that runs out, up to 6 s. A listener allows 6 s. | The first try is as quick to fail as before, and a slow machine gets to finish. |
| A connection waits 6 s for the others of its link | It was closed as silent after 1.5 s. |
| A dialer says nothing until it has all its connections, and a listener closes one that ends in silence | The new test found this. A connection that was given up lay unread, joined the next dial's link, and brought that down. |
| The tests' packet network runs at the highest priority | Its one thread was starved too, so a SYN took over a second. A real network takes no turns with the machine. |

| Busy loops on the two cores | Before | After |
|---|---|---|
| 6 | Passed in 30 and 41 s | Passed in 29 and 24 s |
| 10 | Failed once, and passed once in 112 s | Passed twice, in 42 s |
| 20 | Made no key, twice | Made its keys, and then signed nothing in the 10 s of faults (one run) |

The test is unchanged, and still fails with 20. The harness relays and reads every link on two threads, which then get a fifth of a core between them.

## Lossy UDP on a starved machine

`TestALinkLeavesLossyUDP` fails under `-race` when four copies share two cores with 20 busy loops. Logging each trial showed two causes. A starved machine's delays make the path seem full, so the
sender takes 30% loss for its own doing, and starts no trial or drops it. And a starved process reads TCP later than UDP, so TCP's probes seem lost too.

| Change | Passes of that test | The seeded tests |
|---|---|---|
| None | 10 of 12 | Pass |
| Never drop a trial that began for loss | No quicker, with 16 loops | One seed of `TestHeavyLossOfAllPacketsIsCoveredByParity` fails |
| Do not space trials out while UDP loses 40% of the probes | 9 of 12 | Pass |
| Try TCP at any loss over 20% | 24 of 24 | A path that is truly full gets flooded. It still failed those tests when only lost probes counted. |
| The same, but only once the window is all but shut | 22 of 24 | Pass |
| That, and any trial goes on while the loss is over 20% | 24 of 24 | Two tests of a full path fail |
| That, but only a trial during which the window was shut (chosen) | 17 of 24 | Pass |

The chosen change mends a fault that a seeded test now shows: with 30% loss, and 50 to 100 ms of added delay, a busy sender stayed on UDP for over 15 s on four seeds of six. It has not been shown to help
the starved test, which is unchanged and still fails there. The second cause remains. The kernel's count of TCP's resends could tell a late reader from a lossy path, and has not been tried.

On the way we ran the case of 15% loss on both ways over 120 seeds. Its p99 missed its bound on 11 of them, though on none of the ten that the test uses.
