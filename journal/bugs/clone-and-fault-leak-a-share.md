# A memory clone and one fault in computation could leak a key share

**Found by** reading the trusted core.

**How it showed.** With a planted fault in one clone's challenge, two clones released different shares under one nonce, and the harness's solver got the key share from them.

**Cause.** Both clones release a share for one claim. The claim covered the inputs of the binding factor and the challenge, and not their values.

**Fix.** The batch carries a fingerprint of those values, which the claim covers. A member releases only if its own match, and if two passes over the last step agree. [The decision](../clones-and-faults.md) has the options and the cost. Takeovers and rebuilt signatures only repeat shares that were released, so this is the one place.

**Tests.** `TestAFaultInOneCloneReleasesNoSecondShare` in `internal/safety` plants each fault under both bindings, with and without a derived key, and with a coordinator that is honest or foresees the fault. The solver gets the key share from the unchecked shares, and nothing from those that are released. `TestAMemberUsesNoValueOfTheCoordinators` guards rule 17. Eight planted breaks make one of the two fail.

State: fixed
