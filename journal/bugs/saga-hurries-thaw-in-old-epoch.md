# A saga demanded at once that the old epoch obey a thaw

**Found by** seed 256 of the [sagas](../sagas.md). The fault was the checker's.

The old epoch is restored to before its successor. A coordinator gets the successor's manifest, and a key is thawed through it 35 ms later. The old parties have been given the freeze, but do not yet know the successor that certified the thaw. So just after that has succeeded, a request with an old stamp is `denied`.

**Cause.** The ledger took a thaw to be confirmed in every cell that its coordinator serves. By rule 36 and `docs/use/keys.md`, it needs only the newest epoch's, so that an old epoch which is down stops no thaw. One that lacks it only goes on refusing.

**Fix.** A thaw binds an earlier epoch from the next rest. It binds its own at once, as freezes do every epoch. To leave the old cells out altogether would have passed an old epoch that never takes a thaw.

**Test.** "a thaw that the old epoch takes late" in `TestSagasThatOnceFailed` has that script with seed 2, since later changes moved the timing of 256. A planted break shows that it catches such an epoch. See also three cases of `TestVerdicts` in `internal/testing/sim/ledger`.

State: fixed
