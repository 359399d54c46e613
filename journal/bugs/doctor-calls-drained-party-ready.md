# `doctor` called a drained party ready

**Found by** a model tester. It exited with 0, while `/readyz` said `draining`.

**Cause.** It did not read that field of the status.

**Fix.** It fails, and says to restart the party.

**Cost.** None.

**Test.** `TestADrainedPartyIsNotCalledReady` in `internal/ops/doctor`.

State: fixed
