# With two distant cells, two primaries each signed a job

**Found by** a model tester, on real processes.

Each site had a cell, a gateway and a database, 100 ms apart. After a promotion by mistake, one job sent to both got two signatures.

**Cause.** A poll ended once the gateway's own home cell had answered, so the two polls shared no party.

**Fix.** Every gateway waits for the lowest cell that can sign, in the oldest epoch that it has. A fixed 150 ms would protect no site that is further away, so it waits that much longer than the heartbeats' round trip to four of the cell's parties. The first fix went by the quickest recent polls, and forgot them when one timed out. A model tester broke that with one stall of 1.5 s between sites 300 ms apart, after which a job got two signatures. Waiting without a bound would let one slow cell stop jobs.

**Cost.** A job takes at least a round trip to the lowest cell, beside its signature. If that cell hangs, jobs are 150 ms later until the coordinator sees it.

**Test.** `TestMarksGoToEveryCellAndWaitAWhileForTheLowest` in `internal/coordinator/router`.

State: fixed
