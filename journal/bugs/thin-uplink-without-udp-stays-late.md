# Links without UDP stayed late after their uplink had overflowed

**Found by** `BenchmarkSqueezedUplink` in `internal/host/process`, when [the same fault was mended for UDP](full-uplink-never-recovers.md).

**How it showed.** UDP is shut, and a coordinator's seven links fill 70% of an uplink with a queue of 80 KB. Once that had overflowed, most batches were late for as long as the load lasted. Nothing was lost.

**Cause.** We had blamed the 112 connections, and expected to need one window for them all. A trace of real packets showed that the links' own repairs filled the uplink.

- A batch of up to 4 KB was one shard, so its one shard of parity doubled it.
- Parity and resends stopped only while every packet met 10 ms of queue. They came back as soon as the queue had drained, and filled it again. A shorter queue never stopped them.

**Fix.** A group that gets parity is cut into four shards, so that adds a quarter. A link on TCP also makes no repairs while over 8% of its packets go missing and its mean round trip shows even a short queue. What UDP lost before a fallback does not count.

These are the shares of batches in time, ten seconds after the uplink is whole. The model's are for round trips of 4 to 70 ms.

| Change | Model, 80 KB | Model, 40 KB | Real packets, as the benchmark is written |
|---|---|---|---|
| None | 11 to 30% | 0 to 1% | 10.6, 1.5, 0% |
| No parity under heavy loss | 76 to 95% | 2 to 21% | 92, 86% |
| No parity for 20 s after heavy loss | 100%, but 66% and up once those have passed | 0 to 16% | 99.8, 99.8% |
| Four shards | 100% | 0 to 1% | 99.8, 99.8% |
| Four shards, and no repairs under heavy loss behind a queue (kept) | 100% | 100% | 99.8, 99.8, 99.8% |

On real packets, a queue of 40 KB and a round trip of 70 ms each kept 99.7% in three runs too. Heavy loss alone is no sign of a queue: at 1% of random loss, up to 29% of the packets in pipes pass for lost.

**Cost.** On TCP, a batch of 1 to 16 KB that gets parity takes up to three more writes. In `BenchmarkBadPath` with UDP shut and 1% loss, the p99 was 218 to 269 ms before, and 231 to 315 beside those runs after; on busier cores it reached 456.

**What is left.** An uplink that is 85% full kept 87 to 100% in six runs. Links that are loaded from their first moment, and so have never seen the path empty, were late for their first seconds: 13 to 100% were in time from the second to the fourth.

**Test.** `TestLinksWithoutUDPRecoverOnceAnUplinkIsWhole` in `internal/host/datagram` has nine paths, all of which failed before. Its TCP is a model with no fast retransmission.

State: fixed
