# With three slow disks among the last four parties, the second sync makes signing uneven

**Found by** the timed tests, when [rule 30](stored-before-given.md) was built.

A signature waits for two journals, and then for two result stores. With three disks that take up to 300 ms, one of those is slow each time. The worst second must have 10,320 of the 12,900 signatures that are asked for.

**What was done.** A party wrote all its stamps in one round, which lasted as long as its slowest sync. Each stamp's writes now follow only one another, and an acknowledgement waits only for the stamps that its rows are in. `TestAStampWaitsForNoOtherStampsSync` shows that.

On real processes, slow disks with three parties down [once missed](promise-runs.md) up to 6.3% of JSON calls. One run of `workloads/network/slow-disks.json` now passes, with 99.39% in its worst 10 s.

**What is left.** Two seeds of ten still miss, with 9,391 and 10,218. The first of those refuses nothing: its answers come in lumps, one for each sync, and the second before had 15,274. To smooth them a file would need several syncs under way at once.

**Test**, expected to fail on some seeds: `TestControllersKeepTheirBars` (`last-four-slow-disks`) in `internal/testing/sim`.

State: open
