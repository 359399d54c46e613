# A restored `sqlstore` has a `never_signed` job signed before it notices

**Found by** a model tester, on real processes.

A job is cancelled, the snapshot from before is started, and a new process sends the job. `SignJob` refuses, but a lookup of its request ID gives a signature.

**Cause.** `Swap` asks the parties only for a state that has ended.

**Left to try.** A writer polls before its first swap, and whenever its last poll is old, as a gateway does.

**Test.** `test/open/testdata/campaign/restored-sqlstore-signs-before-it-asks.mjs`.

State: open
