# With two distant cells, two primaries each signed a job

**Found by** a model tester, on real processes.

Each site had a cell, a gateway and a database, 100 ms apart. After a promotion by mistake, one job sent to both got two signatures.

**Cause.** A poll ended once the gateway's own home cell had answered, so the two polls shared no party.

**Fix.** Every gateway waits for the lowest cell that can sign, in the oldest epoch that it has. A fixed 150 ms would protect no site that is further away, so it waits that much longer than the cell's quickest recent polls. Waiting without a bound would let one slow cell stop jobs.

**Cost.** A job takes at least a round trip to the lowest cell, beside its signature. If that cell hangs, jobs are 150 ms later until the coordinator sees it.

**Test.** `TestMarksGoToEveryCellAndWaitAWhileForTheLowest` in `internal/coordinator/router`.

State: fixed
