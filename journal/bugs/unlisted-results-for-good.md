# One failed listing of results/ at a start was never repeated

**Found by** a model tester (storage).

After one EIO at one party, unsigned IDs of closed stamps got `retry` until that party restarted, with no alarm.

**Cause.** The store noted that it did not know its earlier files, and nothing cleared that.

**Fix.** It lists again each second. Until that works it writes nothing, signs nothing and raises `disk_failing`.

**Test.** `TestAFailedListingIsTriedAgainBeforeAnythingIsWritten`.

State: fixed
