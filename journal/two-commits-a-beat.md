# Two commits a beat

**Sync a beat's sums together, and trickle checkpoints to the disk.** The first sums of a beat took the log's one free commit, and the rest waited
for the next, which added 5 ms to the median. Each checkpoint put megabytes
ahead of the log's syncs, which made the p99.

**Prepare a large batch at once, and keep checkpoints out of step.** At the peak each batch had a job of its own anyway, so its wait for company
only added time. Over uneven trips, every member now acknowledges at once.

