# A successor makes keys past a cap that the old epoch has lowered

**Found by** a model tester, on real processes.

After a handover, all the old operators capped a client at one key. The successor made three more, while step 7 named that cap as a revocation. The limit on freezes was passed too.

**Cause.** Only the check of a retirement looked at the earlier policies' limits.

**Fix.** The gate gives a client's entry with each limit lowered to what four earlier policies allow, unless the new operator has raised it since. Making keys and freezing both use that.

**Cost.** None.

**Test.** `TestASuccessorObeysTheLimitsThatItsPredecessorHasLoweredSince` in `internal/trust/policy`.

State: fixed
