# A gateway whose client was revoked passed `doctor`

**Found by** a model tester.

It was overlooked when a client's secret was replaced, and denied every job.

**Cause.** `doctor` only read the client's file.

**Fix.** It has the running gateway ask the parties about each client that it holds, and say how its own use of the job store goes. A gateway logs each new secret that it takes up. `/readyz` has no token, so [fails only once all of them are refused](revoked-gateway-passes-health-checks.md).

**Cost.** The check needs the gateway's `admin` address.

**Test.** `TestDoctorAsksTheRunningGatewayWhatWouldStopItsCallers` in `test/access`.

State: fixed
