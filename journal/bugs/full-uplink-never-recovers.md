# A coordinator's uplink with a short queue could stay full after it had been too thin

**Found by** a model tester (links).

**How it shows.** A coordinator signs 100 messages of 3,000 bytes a second through 18 Mbit/s with 100 KB of queue, and needs 13. After 8 s at 8 Mbit/s the link is whole again, but it stays full,
and most calls get `retry` for as long as the load lasts. Nothing is signed twice or lost. With 40 Mbit/s, 500 KB and a load of 25 it recovered, and so did [two cases with longer queues](parity-keeps-uplink-full.md) once they were fixed.

**Cause.** A coordinator has 21 connections behind that one queue, and each judges congestion alone. What they add to repair the overflow is more than the link has to spare:

- The heavy loss moves the links to TCP, whose small probes get through where UDP's do not. Each then opens up to 16 more connections, resends what is only late on them, and adds parity. Resends came to twice the data.
- On UDP, a queue of about 30 ms or less is not told from jitter, so parity is added for its overflow. A link that breaks and is made again never sees the path without its queue.

**Tried first.** We held resends and parity back on TCP once a tenth of the groups needed repair, and also kept a link on UDP while it saw a queue and any probe came back. The links then returned to UDP, and about 40% of the calls
were in time, but the uplink stayed full. Neither change was kept.

**Fix.** We had expected to need one judge of congestion for all of a process's links. Each link can instead [see the overflow for itself](../two-kinds-of-loss.md), in the pattern of its loss,
and then goes back to the parity that it had before.

**Tests.** `TestLinksRecoverOnceAnUplinkWithAShortQueueIsWhole` in `internal/host/datagram` has 48 cases, with round trips up to 70 ms and queues of 40 to 200 KB. Before the fix 34 stayed late, and now none does.
`BenchmarkSqueezedUplink` in `internal/host/process` runs seven links over real packets. One run had 53% in time at the end. Two now have 99.7 and 99.8%, with all seven links on UDP.

With UDP shut as well, it took [another fix](thin-uplink-without-udp-stays-late.md).

State: fixed
