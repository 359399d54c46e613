# `sqlstore`'s polls used up the client's rate limit

**Found by** a model tester, on real processes. Under a limit of 20, ten jobs a second fell behind. No release had it.

**Cause.** Each poll of the witness was charged as a call about keys, so a job counted three to five times.

**Fix.** Each request that is charged pays for four polls. Free polls would let a client load the parties without limit.

**Test.** `TestARequestPaysForItsJobStoresPollsAndNoMore` in `internal/node/apiserver`.

State: fixed
