# Vault's `sys/health` says unsealed while the job store is down and Transit can sign nothing

**Found by** a model tester.

**Steps.** Stop a gateway's PostgreSQL. For 12 s, call `transit/sign` and `sys/health` in turn.

**Result.** Of the last 20, every signature was refused, and every health check gave 200 and `"sealed": false`.

**Cause.** `TransitState` looks only at the parties (internal/node/apiserver/handlers/transit.go).

**Test.** `vault-health-ignores-the-job-store.mjs`, for `test/open/run`.

State: open
