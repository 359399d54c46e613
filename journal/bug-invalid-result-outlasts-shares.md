# A dishonest coordinator's invalid result can outlast the shares of the real one

**Found by** reading, when [disputed results](invalid-results.md) were built.

**How it shows.** A coordinator gets a request signed, and gives the parties an invalid signature in its place. If nobody retries before the stamp closes, a retry then gets `outcome_unknown`. Had the coordinator published nothing, the signers would have rebuilt the signature. No invalid signature is returned, and one that an honest coordinator has stored is not replaced.

**Cause.** A party stores a result unverified, and verifies it only in a dispute. With a result in place, the signers' shares are no orphans.

**Options.** None was built. The four signers could verify each result before they store it, which is four times the coordinator's own check of every signature. The other three have no message to verify it against.

**Test**, expected to fail: `TestAnInvalidResultDoesNotOutlastTheShares` in `internal/testing/sim`.

State: open
