# Links without UDP stay late after their uplink has overflowed

**Found by** `BenchmarkSqueezedUplink` in `internal/host/process`, when [the same fault was mended for UDP](full-uplink-never-recovers.md).

**How it shows.** UDP is shut, and a coordinator's seven links fill 70% of an uplink with a queue of 80 KB. Once that has overflowed, most batches are late for as long as the load lasts. Nothing is lost.
On real packets it recovered in [one run of two](../two-kinds-of-loss.md). In three runs on a busy machine, 16% or less were in time even before the uplink was made thin, and 4% after.

**Cause.** Each link has 16 TCP connections, and the links leave pacing to the kernel. One segment from each of the 112 is twice what the queue holds, so no window is small enough. A lost segment waits for a timeout of 200 ms, and holds up its whole link.

In the links' model, a third or less of the batches were in time at each of 5, 15, 20, 30 and 60 s after the uplink was whole.

**A fix** would have a process's links share one window, or close connections while the path shows a queue. Neither is built.

**Test**, expected to fail: `TestLinksWithoutUDPRecoverOnceAnUplinkIsWhole` in `internal/host/datagram`. Its TCP is a model with no fast retransmission.

State: open
