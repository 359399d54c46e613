# With three slow disks among the last four parties, the second sync costs throughput

**Found by** the timed tests, when [rule 30](stored-before-given.md) was built.

A signature waits for two journals, and then for two result stores. With three disks that take up to 300 ms, one of those is slow each time, and some requests run out of time. The worst second had 9,391 to 13,003 signatures over ten seeds, against a bar of 10,320, which one seed misses.

A party's stamps are written in one round, which lasts as long as its slowest sync. A round for each stamp should help, and was not tried for lack of time.

Test, expected to fail on some seeds: `TestControllersKeepTheirBars` (`last-four-slow-disks`) in `internal/testing/sim`.

State: open
