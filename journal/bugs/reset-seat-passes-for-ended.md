# A seat whose connections were all reset passes for ended

**Found by** a model tester (the recorded check).

**How it shows.** A stamp has four seats left. All the TCP connections of one are reset at once, as by a firewall that restarts, and it links again in 0.2 s. In that gap, requests get `outcome_unknown`, which says that the stamp has closed. All 17 such IDs were signed when sent again. None got a second signature.

**Cause.** A healthy link that closes is taken for the end of its process, [unless another party still reaches it](reset-holders-pass-for-ended.md). Here none does.

**Fix.** We first meant to wait for a redial or two, which would have moved the fault to a longer cut. Now [only proofs are final](../only-proofs-are-final.md), and no answer rests on how a link closed.

**Test.** `TestASeatWhoseLinksWereAllResetIsAwaited` in `internal/testing/sim`.

State: fixed
