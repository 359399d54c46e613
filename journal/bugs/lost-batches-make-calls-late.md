# A few lost batches made over one call in a hundred late

**Found by** the timing case `lost-spends`, which loses one spend in 500. Seed 3 had 98.51% in time, and its slowest answer took 443 ms.

**Cause.** A coordinator could not tell a lost batch from a slow one. It waited for one and a half times the lane's time and 83 ms more, and then hedged every later batch on the lane too. At the far site that is too late.

**Fix.** Links and journals keep order. So a batch that no member has answered is lost once the lane has answered one that left over 24 ms later. It is then hedged at once, and alone. Without the first condition, sound batches were hedged after a party had stalled.

Seeds 1 to 3 went from 99.45, 99.95 and 98.51% to 100%, and the bar from 99% to 99.5%.

**A second cause.** Each loss still counted as its lane's failure, which sent the far site to a longer lane for seconds, where the next loss was late. One seed of ten had 99.45%. A loss now counts a fifth as much, and accuses nobody. The worst of ten has 99.91%.

**Test.** `TestControllersKeepTheirBars` (`lost-spends`) in `internal/testing/sim`.

State: fixed
