# Vault's `sys/health` said unsealed while the job store was down

**Found by** a model tester.

Transit could sign nothing, and a balancer kept sending it calls.

**Cause.** The probe looked only at the parties.

**Fix.** It says sealed if the gateway has no store, or has had no timely commit for three seconds. An idle gateway commits once a second, so that ends without any caller.

**Cost.** None.

**Test.** `TestVaultIsSealedWhileTheJobStoreFails` in `internal/node/apiserver`, and `TestASlowStoreIsReportedUntilItIsQuickAgain` in `test/interop`.

State: fixed
