# A lookup waited for a dead party that had no seat, if another party was over 300 ms away

**Found by** a model tester, trying to break [the fix for a lying signer](lying-signer-denies-signature.md).

**How it showed.** Party 7 is down, and party 6 is 320 ms away. Every lookup of an unsent ID was in doubt about party 7, though its stamp had no seat there. A cancel of the same ID gave `never_signed`.

**Cause.** A lookup took every party for a seat until its second round of questions, and with a distant party there was no time for one.

**Fix.** The ruling uses the seats of any stamp that the coordinator knows. It asks for an unknown stamp's seats however late it is, so that a repeat gains.

**Cost.** None. At such a distance, lookups in a stamp that the coordinator has not met are still in doubt until a party has described it.

**Test.** `TestALookupAwaitsNoPartyWithoutASeat` in `internal/testing/sim`.

State: fixed
