# A successor with new coordinators never got the marks

**Found by** a model tester, on real processes.

The coordinator was replaced after a handover. On a stale copy of the store, the new one signed a job again.

**Cause.** Only a coordinator that both epochs list carried marks, once it had the successor's manifest.

**Fix.** `succession run` has every new party sync the old parties' marks before the handover ends, and again when it is repeated. [Later marks](marks-after-handover-need-a-carrier.md) go there directly.

**Cost.** A handover takes a few more round trips.

**Test.** `TestALongListIsHandedOverPartByPart` in `internal/keys/handover`.

State: fixed
