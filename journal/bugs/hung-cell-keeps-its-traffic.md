# A cell whose storage hangs keeps its coordinators, which sign nothing and say that they are ready

**Found by** a model tester.

**Steps.** Two cells. Put cell 0's data directories on one volume, and freeze it (a stalled SAN or zone of cloud volumes). Sign at coordinator 1 with new IDs, and with one job.

**Result.** From 15 to 60 s: 64 of 64 new IDs and 64 of 64 tries of the job got `retry`, "the disk is slow at parties 1, 2, 3 and 6". Every stamp was cell 0's, and `/readyz` gave 200 every time. The parties' own `/readyz` said 503, "its disk has not answered for 1m0s". Coordinator 2 signed all 64 in cell 1, so the cores were not starved.

**Cause.** A beat's `Ready` is `notSigning() == ""` (internal/party/watch.go), which leaves out `Hung`. `Dispatcher.Review` (coordinator/flight/flight.go) sets `ready` if any lane is usable, however long its forecast is. `view.serving` (router/cells.go) takes the first ready cell. The detour needs a queue that is shedding, which light load never builds. `stranded` (node/jobs/batch.go) keeps an ID of the stamp's own cell.

**Test.** `hung-cell-keeps-its-traffic.mjs`, for `test/open/run`.

State: open
