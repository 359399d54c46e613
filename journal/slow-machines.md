# Tests that failed on a slow machine

**Stands.** The gate never repeats a job that failed.

## The problem

`TestLargeMessagesCostNoSignature` failed once in CI, with nodes built for the race detector. A lookup had got `retry` for a
whole minute. Several other tests were known to fail on a starved machine, and had been put down to the machine.

## Method

We ran the tests of real clusters with race-built nodes, two cores to a cluster, on a machine with a load average of 60 to
150. Tests within one process ran under `-race` while the process was frozen for 0.7 s about every 1.5 s. For each failure we
asked whether a caller had been told something untrue, and if so wrote a simulated scenario that fails every time.

## Faults of the product

| Seen | Cause | Fix |
|---|---|---|
| The lookup in CI | A member that is paused as a result is published holds the name until the stamp closes. One such member kept a lookup from saying `message_dropped`. | Four parties with the result are enough. |
| Three crashes closed a new stamp | A renewal left out parties that took 400 ms to give a seat, and replaced a stamp that had them. | A stamp that gains no party is not taken up until the old one is 24 s old. The status names parties without a seat. |
| A coordinator crashed | A party was alive at one reading of the clock, and silent at the next in the same step. | The clock stands still during a step. |
| `outcome_unknown` in a drained restart | A request ran out of time, a member drained and stopped, and the retry went to another coordinator. | A drain waits up to 10 s for names that have its share and no result. |
| A link died when UDP was blocked | A pause had lengthened the round-trip estimate, so the fallback to TLS was due after the link's own limit. | The fallback allows at most 300 ms over the least round trip. |

The scenario for the first gives CI's refusal word for word. That CI took this path is inferred from its log.

## Options

**The lookup.** Acknowledging each published result would repair the member itself, but adds a message and a retained outbox
to every batch. Publishing again on each repeat would send 2% of all requests to seven parties. Neither was built: the
caller's remedy, sending the request again, already works. A lookup that finds fewer than four results still says `retry`.

**The stamp.** Waiting longer for seats would also delay the stamp that takes a restarted party in. Keeping the old stamp
costs at most two wasted openings, and leaves 6 s of the shortest `stamp_life`.

**The clock.** A nil check would have mended one line. But the simulator's clock has always stood still in a step, so it could
find none of that line's siblings; now the real host matches what is tested. The first version was wrong: the API's pace read the
same clock outside a step and got a stale time. The race detector showed that at once.

## Faults of the tests

- A fault began before every party had a seat in the stamp, or while a request was still under way from the last fault.
- One status poll was taken for the truth, though it leaves out a party that takes 500 ms.
- Commands had their default 2 s, and outside clients did not retry when told to.
- The harness's run through every fault passed only on what was served before its faults began.

## What is left

With about 15 signatures a second and over a thousand refusals in three minutes, the restart drill still had 5 of 2,517 requests in
doubt, in one run of four. The cause was not traced. Coordinators fall back on a drained party when the others seem silent, so SIGTERM now
drains again. At a load average over 120, race-built clusters on two cores did not become ready within a minute.
