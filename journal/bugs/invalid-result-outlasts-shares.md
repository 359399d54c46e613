# A dishonest coordinator's invalid result outlasted the shares of the real one

**Found by** reading, when [disputed results](../invalid-results.md) were built.

**How it showed.** A coordinator got a request signed, and gave the parties an invalid signature in its place. If nobody retried before the stamp closed, a retry then got `outcome_unknown`. Had the coordinator published nothing, the signers would have rebuilt the signature.

**Cause.** A party stores a result unverified, and only an open seat heard a dispute. With a result in place, the signers' shares are no orphans.

**Fix.** Each signer already stored its share beside the result. A party with no seat now hears a dispute too, and shows that share if its result is invalid. The coordinator adds the four up, and the parties verify the signature and store it in place of the other.

To verify every result at the four signers would have about doubled the CPU for a signature. This costs nothing until a result is invalid.

**What it needs.** All four signers must be in reach, as for an orphan, and must still have the result's details. While some of them still have their seats, it takes a request to sign or a cancel, since a lookup takes nothing over.

**Tests.** `TestAnInvalidResultDoesNotOutlastTheShares` in `internal/testing/sim`, and `TestAClosedStampShowsAShareAndTakesAResultOnlyForAnInvalidOne` in `internal/party/requests`.

**Since then** [seats vote](../votes-at-the-seat.md), and keep no shares, so this fix and its tests have gone. A signature that an honest coordinator gives is on two disks, and `TestAnInvalidResultDisplacesNoSignatureThatWasGiven` shows that it outlasts an invalid one.

State: fixed
