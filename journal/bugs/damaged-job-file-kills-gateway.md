# One flipped bit in the file of jobs killed the gateway

**Found by** a model tester.

An inner page named itself as its child. The gateway grew to 1 GiB and died, with its request IDs.

**Cause.** bbolt recursed without end, and nothing recovers from a stack overflow.

**Fix.** The file is [now SQLite's](../job-file.md), which checks a page before it uses it. The reader that migrates an old file meets each page only once. `jobs accept-loss` rebuilds a damaged file from the jobs that can be read.

**Cost.** As for [a damaged name](damaged-name-in-job-file-signs-again.md).

**Test.** The same tests, which flip bits in every page's header and pointers, and `TestAcceptingALossKeepsEveryJobThatCanBeRead` in `node/jobs/store`. The tester's script now makes SQLite's inner page name itself.

State: fixed
