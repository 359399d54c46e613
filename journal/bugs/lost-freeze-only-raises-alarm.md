# A freeze that every party has lost only raises an alarm

**Found by** the model that fixed [an earlier bug](rollback-of-all-goes-unseen.md), and a model tester.

A key is frozen, and every party is then restored from an older backup. The coordinators raise `rolled_back`, but the key signs. A handover ends too, without the freeze.

**Cause.** A coordinator notes the weight of the freezes, and not their keys, so it could only stop every key. A courier is given only the note's count of runs.

**Fix.** Each coordinator copies the records from the parties' logs, checks their certificates, and keeps them in a file beside its note. It hands them to every party that links up, so the freeze comes back. Until four parties have taken them, a key that it last knew as frozen gets `retry`, and all others sign. A courier hands them over too, and waits for the noted weight.

Stopping every key on a lower weight was the small rival. It would stop four parties signing, and any new freeze would make the weight up. A coordinator that only refused by its own copy would refuse for ever if it had missed a thaw.

**Cost.** Every coordinator can now read which keys and paths were ever frozen, in every group. Before, it could only during a succession. It read each party's log at its start, and sent its copy over each new link, which [filled a thin one](copy-of-freezes-fills-thin-link.md). The copy holds 4 MiB for an epoch, which is 12,000 freezes of one key, or 90,000 keys in large calls. Beyond that, the largest groups' oldest records go, and their loss only raises the alarm. If a thaw is lost too, and no coordinator saw it, its key is frozen again. Nothing was measured.

**Test.** `TestACoordinatorGivesBackAFreezeThatEveryPartyHasLost` and `TestAHandoverCarriesAFreezeThatEveryPartyHasLost` in test/e2e, and internal/peers/reminder. The test of the alarm now deletes the copies first.

State: fixed
