# When UDP is shut or lossy

**Stands.** The code is in `internal/host/transport` and `internal/host/datagram`. A link may now have [up to 64 pipes](two-kinds-of-loss.md#more-pipes).

## The problem

A link left UDP only when nothing at all got through. At 30% loss of UDP alone it stayed, shrank its window to 16 KB, and signed a twentieth of what it did with UDP shut. Links also left UDP with nothing blocked: by the code, a reader of datagrams could wait for a step while the reader of TLS went on answering. And one TCP connection under CUBIC carries about 6 Mbit/s at 70 ms and 0.1% loss, where a busy link needs 20.

## What was built

`BenchmarkBadPath` sends 18 Mbit/s across 35 ms each way, with 1,500-byte packets and CUBIC. Figures are the p99 one way after the first four seconds, and in brackets the slowest message in those. Each is one run on a busy machine.

| Path | Before | After |
|---|---|---|
| 0.1% loss | 45 ms (56) | 45 ms (289) |
| 0.1% loss, UDP shut | 16,195 ms | 47 ms (264) |
| 1% loss, UDP shut | never caught up | 3,763 ms |
| 0.1% loss, and 30% of UDP | never caught up | 39 ms (664) |
| 15% loss | never caught up | 36 ms (338) |

The 289 ms in the first row was not traced; tests ran beside both runs.

- **One kind of packet, by either protocol.** Frames used to move between TLS and datagrams through a draining state and a special frame for what was in flight. Now TLS carries the same sealed packets, and a change of way is only a resend.
- **Trials.** Forty pairs of probes, 20 ms apart, go by both protocols. A probe over TLS makes its receiver empty its UDP socket first, so a stalled process answers both or neither.
- **Heavy loss that is the path's own.** The window is still cut first. If the loss goes on once the rate is a quarter below what got through before, the window reopens and parity covers the loss.
- **Pipes.** A busy link on TCP opens 16 more connections, and gives each packet to one whose congestion window has room. The session's parity and resends treat a packet that is stuck in one as lost.

We did not ask the kernel for BBR. That needs a privilege on most machines, and [links.md](links.md) measured a p99 of 179 ms with it.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Any loss above 5% deserves a trial | A sender that had filled the path itself moved to TCP | Only loss above 8%, while its window has room and there is no queue |
| Six probes lost in a row mean that UDP is shut | They were lost to the sender's own flood | Only if no data arrived meanwhile either |
| The rate of delivered groups shows whether a cut helped | Behind a short buffer a full path passed for a lossy one, and lost 21% | Packets are counted, a queue rules it out, and a sender that keeps its window full loses the allowance |
| The allowance can end and leave its measure of usual loss | The link then ignored 3% of loss, and left TCP 11% of the path, not 46% | Both end together |
| A probe 40 ms late is on time | In one room, TCP at 15% loss passed for sound | 10 ms, or half the round trip |
| A probe is late if it is well behind the quickest | On a starved machine both ways missed nearly all, so a link stayed on TCP though UDP carried 40 of 40 sooner, and on UDP that lost half | It is compared with the time in which nine in ten came back on the quicker way |
| Late packets in pipes should shrink the window | p99 58 ms at 0.1% loss, and 17 s at 1% | Only a long queue does |

## In the cluster

One run each on a quiet 32-core machine, at 30,000 a second through the SDK, as the worst sliding 10 s within 250 ms.

| Workload | First tries | Retries |
|---|---|---|
| `lossy-machine.json` | 99.89% | 99.86% |
| `udp-shut.json`, before pipes were opened during a trial and before the last row above | **90.46%** | **91.81%** |

The second missed in the windows in which UDP was shut or thinned under load, and had 98.3 to 100% in the other fixed windows.

## Clones' packets

Two memory clones share a session, so their host could join shards, groups or TLS records of both into a message that neither sent. A digest that chains the groups would have spared the receiver a pass over the bytes, but a test harness could then no longer speak in a peer's name. So each message carries a keyed mark of 16 bytes, which covers every way that it can travel.

## As built

A link prefers UDP, where a lost packet seldom costs time. A new link waits up to 0.75 s for UDP and then uses TCP, so the cluster still signs.

If UDP stalls, or loses more than about 8% of its packets, the link sends probes on both protocols at the same moments and compares them. It moves to TCP only if TCP does clearly better. A busy or paused node delays both alike, and so moves no link. No message is lost in a move.

| What happens | What the link does |
|---|---|
| UDP is shut, or the MTU shrinks | It moves to TCP within about a second. |
| UDP alone loses a tenth of its packets or more | It moves to TCP within a few seconds. |
| All packets are lost alike, up to about 30% | It stays on UDP, and sends more parity. |
| UDP works again | It moves back within about a minute. While its pings go unanswered, a dialer takes a new port every few seconds, which gets past a stale NAT entry. |

These are the delays one way, for 18 Mbit/s across a path of 35 ms each way, with 1,500-byte packets and CUBIC. They come from one run each on a busy 32-core machine, of `go test ./internal/host/process -run '^$' -bench BadPath -benchtime 1x` as root.

| Path | Carried by | p99 once settled |
|---|---|---|
| 0.1% loss | UDP | 44 ms |
| 15% loss | UDP | 43 ms |
| 0.1% loss, and 30% more of UDP | TCP | 48 ms |
| 0.1% loss, UDP shut | TCP | 45 ms |
| 1% loss, UDP shut | TCP | 246 ms |
