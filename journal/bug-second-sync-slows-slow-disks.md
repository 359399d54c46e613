# With three slow disks among the last four parties, the second sync cost throughput

**Found by** the timed tests, when [rule 30](stored-before-given.md) was built.

A signature waits for two journals, and then for two result stores. With three disks that take up to 300 ms, one of those is slow each time, and some requests ran out of time. The worst second had 9,804 to 11,661 signatures over ten seeds, against a bar of 10,320, which two seeds missed.

**Cause.** A party wrote all its stamps in one round, which lasted as long as its slowest sync. An acknowledgement waited for the round under way, and then for the next.

**Fix.** Each stamp's writes follow only one another. An acknowledgement waits for the stamps that its rows are in, and for no others.

**Tests.** `TestControllersKeepTheirBars` (`last-four-slow-disks`) in `internal/testing/sim`, and `TestAStampWaitsForNoOtherStampsSync` in `internal/party/results`.

State: fixed
