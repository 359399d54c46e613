# A dump that was taken before the upgrade passed for the store

**Found by** a model tester.

A dump of 0.6.0's store was restored while the gateway was stopped. A signed job got another signature, and a `never_signed` one got a signature.

**Cause.** That release's row has an empty mark, which the guard must adopt at an upgrade.

**Fix.** [Each gateway notes the store's last commit](restored-job-store-signs-again.md), which has the cost.

**Test.** `TestADumpFromBeforeTheUpgradeTakesNoLostJob` in `test/interop`.

State: fixed
