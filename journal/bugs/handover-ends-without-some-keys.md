# Four old parties that had lost a key ended a handover without it

**Found by** a model's review of the cryptography.

**How it showed.** By reading, and then in a test. Four old parties are rolled back while the other three are out of reach. The handover ended on their word, without the newer keys and freezes.

**Cause.** Four must be enough, since a succession is how a cluster gets over the loss of three. But nothing told parties that were lost from those that were only away.

**Fix.** An old party leaves no estate until it has had every peer's keys and freezes since its start. It takes no peer's word for that. `succession run` names the parties that it waits for, and `--gone` gives up those that are lost. The command also waits while the old parties have fewer runs than [its coordinator has noted](rollback-of-all-goes-unseen.md). A new party ends no handover while rule 37's list has a gap in its freezes or policies.

**Cost.** One flag, if a party is lost and the others have since restarted.

**What is left.** Four liars can still leave a key out, but they hold every key anyway. So can four forks that have run since before it. `--gone` is the word of the coordinator's owner, and no operator signs it. Each operator's `succession check` finds all three from backups and clients' lists; signing a retirement does not demand that check.

**Test.** `TestAHandoverGivesUpNoKeyUnasked` in test/e2e, and `TestAHandoverWaitsForThePartyThatAloneHasAKey`, `TestAHandoverWaitsForAKeyThatEveryOldPartyHasLost` and `TestAHandoverWaitsForFreezesOnBothSides` in internal/keys.

State: fixed
