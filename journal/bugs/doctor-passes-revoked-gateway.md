# A gateway whose client is revoked passes `/readyz` and `doctor`

**Found by** a model tester.

**Steps.** Replace a client's secret as `docs/access.md` says: `add-client --like`, move the callers, revoke the old one. Overlook one of two gateways.

**Result.** It denied 20 of 20 jobs. `/readyz` gave 200, so a balancer keeps it, and the packages take `denied` as final. `doctor` exited with 0 and said "ok client it approves requests as client ...". A call by label is told to check its group.

No page says how a gateway takes a new secret. Replacing the file works within a second, but nothing logs that (`internal/node/daemon/gateways.go`, `loadClient`), so the owner cannot confirm it before the revocation.

**Cause.** `internal/ops/doctor/coordinator.go` only reads the file.

**Test.** `doctor-passes-revoked-gateway.mjs`, for `test/open/run`.

State: open
