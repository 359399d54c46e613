# A freeze that uses a late call's spare has no event, so the audit ends with the thaw

**Found by** a model tester.

**Steps.** Four parties are 400 ms from the gateway. A freeze without marks gets `retry`, and takes effect. Its owner reads the mark and thaws. Two seconds later it freezes the key again, which succeeds.

**Result.** Freeze, freeze, thaw, and exit 0. The second is the spare, 2 s before the thaw, when nobody had asked for it. Nothing is recorded at the time of the real one, so an auditor takes the key for thawed.

**Cause.** Parties record the event when they certify (`certify` in party/freezes/steps.go). `spareAfter` (node/apiserver/handlers) has the next freeze certified ahead, and a thaw does not drop it.

**Test.** `audit-shows-frozen-key-thawed.mjs`, for `test/open/run`.

State: open
