# `doctor` said ok for a gateway whose `jobs.note` stopped every job

**Found by** a model tester, which was trying to break [the gateways' notes](restored-job-store-signs-again.md).

Its directory was missing, or it was gone and PostgreSQL had restarted.

**Cause.** A command neither writes the note nor counts its commits.

**Fix.** `doctor` [asks the running gateway](doctor-passes-revoked-gateway.md).

**Cost.** That needs the gateway's `admin` address.

**Test.** `TestDoctorAsksTheRunningGatewayWhatWouldStopItsCallers` in `test/access`.

State: fixed
