# After a further successor, no freeze or thaw succeeded until the retirement

**Found by** two model testers.

**How it showed.** A successor was passed over with `--unfinished`, and its parties were stopped, as the manual says. After the next handover, every freeze got `retry` for want of them, and `status --safe-to-restart` never passed.

**Cause.** A coordinator served every epoch that was not retired, and so one that can never sign.

**Fix.** It does not serve an epoch that was passed over. It still shows that epoch's parties their retirement.

**Cost.** `status` no longer lists that epoch's parties, if any still run.

**Test.** `TestAnEpochThatWasPassedOverIsNotServed` in `internal/coordinator/router`. The tester's script was adapted to send each thaw its mark.

State: fixed
