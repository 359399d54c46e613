# A freeze that every party has lost only raises an alarm

**Found by** the model that fixed [an earlier bug](rollback-of-all-goes-unseen.md), and a model tester.

A key is frozen, and every party is then restored from an older backup. The coordinators raise `rolled_back`, but the key signs. A handover ends too, without the freeze.

**Cause.** A coordinator notes the weight of the freezes, and not their keys, so it could only stop every key. A courier is given only the note's count of runs.

**To try.** Have a courier wait for the noted weight, as it does for the runs. To stop just the frozen keys, a coordinator would have to keep the freezes' records. Neither has been attempted.

**Test.** `TestALostFreezeStopsItsKeyAndAHandover` in test/e2e expects each of the two faults.

State: open
