# A few lost batches make over one call in a hundred late

**Found by** the timing case `lost-spends`, which loses one spend in 500 and demands 99% in time over four seconds.

Seed 3 has 98.51% in time, and its slowest answer takes 443 ms. It refuses nothing. The other nine seeds have 99.13 to 99.95%. At 40d7f10b the worst of the ten had 99.03%.

**The cause is not traced.** Any change to the code redraws every seed, so we do not know whether the changes to final answers and to copying made this worse, or only drew a worse run. A batch that is lost waits for its hedge, so a handful of losses decide the figure.

**Test**, expected to fail: `TestControllersKeepTheirBars` (`lost-spends`, seed 3) in `internal/testing/sim`. That run must still reach 98.5%, and the other seeds their bar.

State: open
