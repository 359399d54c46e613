# A rollback of all seven parties raises no alarm if the coordinators restart too

**Found by** a model's review of what each check has evidence for.

**How it shows.** Every disk is put back to an earlier copy while no coordinator runs. The cluster starts without an alarm, and keys made since the copy are unknown.

**Why there is no fix.** Every node then starts on exactly the bytes on which it would have started after a power cut at the time of the copy. Nothing may raise an alarm in that case, and no clock is trusted. It takes a counter that a host cannot roll back, which the stand-in for an enclave lacks. No nonce is reused. `backup verify` and `audit verify` show the loss, from what is kept off the hosts.

Empty disks can be told apart, and [now are](all-disks-lost-label-moves.md).

**Test.** `TestACoordinatorReportsARollbackOfEveryParty` in `internal/testing/sim` shows the alarm of a coordinator that ran throughout.

State: no fix
