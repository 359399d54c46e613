# `party drain` passed while the party held the only way to rebuild some signatures

**Found by** a model tester (storage).

With a coordinator cut off and a fellow signer frozen, the drain exited 0 after 10 s. After the restart, up to 60 of 3,100 IDs got `outcome_unknown`.

**Cause.** The drain waited only for shares that were under 10 s old.

**Fix.** It also waits for every orphan that can still be rebuilt, and fails with the names of the members that it cannot reach. An orphan of a member that has started again holds nothing up.

**Cost.** A party cannot tell a frozen signer from a dead one. So after a signer dies in mid-request and stays down, its fellows may fail to drain until the stamp closes, which is ten minutes by default.

**Tests.** `TestADrainNeverPassesWhileAnOrphanAwaitsAFrozenMember`, `TestADrainDoesNotWaitForAShareThatARestartHasLost`.

**Since then** [seats vote](../votes-at-the-seat.md), and no signature rests on a share. That wait and its cost have gone, and the first test became `TestADrainLosesNoSignatureWhoseHoldersAreFrozen`.

State: fixed
