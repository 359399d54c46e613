# Pruning a large file store makes jobs late, and they stay slow afterwards

**Found by** a model tester.

**Steps.** Take a file store with three million jobs (1.6 GB): 90 days at 23 a minute. Keep it in RAM. Prune it while two callers sign jobs.

**Result.** The median passed 250 ms within about a minute, and reached 650 ms. Then 17 of 232 calls got `retry`. The prune had not ended after 200 s. With it stopped, the idle gateway's median was still 262 ms.

**Cause.** Each transaction opens bbolt anew (internal/node/jobs/store/file.go). That reads, sorts and indexes the whole list of free pages, and each commit writes it again. Pruning lengthens it, so the prune is quadratic too. The file never shrinks.

**Test.** `prune-makes-file-store-slow.mjs`, for `test/open/run`.

State: open
