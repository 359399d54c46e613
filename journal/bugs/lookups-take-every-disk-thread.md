# Lookups of old results could take every thread for disk work, ahead of the journal

**Found by** a model tester (storage, by reading). It was not shown on the real system.

**Cause.** Each coordinator may have 256 reads under way, each was a job, and 64 threads serve all disk work in order.

**Fix.** The store runs at most 16 reads at once, and the rest wait in its own queue.

**Test.** `TestAStormOfReadsLeavesThreadsForWrites`.

State: fixed
