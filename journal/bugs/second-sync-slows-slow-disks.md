# With three slow disks among the last four parties, the second sync made signing uneven

**Found by** the timed tests, when [rule 30](../stored-before-given.md) was built.

A signature waits for two journals, and then for two result stores. With three disks that take up to 300 ms, one of those is slow each time. The worst second must have 10,320 of the 12,900 signatures that are asked for.

**A first try.** A party wrote all its stamps in one round, which lasted as long as its slowest sync. Each stamp's writes then followed only one another.

On real processes, slow disks with three parties down [once missed](../runs/promise-runs.md) up to 6.3% of JSON calls. One run of `workloads/network/slow-disks.json` now passes, with 99.39% in its worst 10 s.

Two seeds of ten still missed, with 9,391 and 10,218. The first of those refused nothing: its answers came in lumps, one for each sync, and the second before had 15,274.

**Fix.** The party's [one log](../one-log.md) has up to eight commits under way on a slow disk, evenly spaced. With four, one seed of ten missed, with 10,217. With eight, none of 60 did, and the worst had 10,527. The calls are still late, as they must be behind two such syncs.

**Test.** `TestControllersKeepTheirBars` (`last-four-slow-disks`) in `internal/testing/sim`.

State: fixed
